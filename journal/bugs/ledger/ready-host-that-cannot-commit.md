# A host that could not commit called itself ready

**Found by** a tester (a model).

**Symptom.** A follower with a full disk kept its batches, and one that could not call the leader kept its workers, both with `/health` at 200. A leader
without room for one large circuit refused it for 95 s, although the others had room.

**Cause.** Readiness needed only the leader's heartbeats. A leader's failed write of a proposed blob did not count as a failed write.

**Fix.** A host is not ready while its writes fail, while it cannot call the leader, or after 10 s behind the leader without applying a record. The last
rule covers causes that the host cannot name. The leader records the failed write, and so resigns if a majority can write.

**Tests.** `test_host_without_space_for_a_blob_is_not_ready_and_does_not_lead`, `test_follower_that_cannot_call_the_leader_is_not_ready` and
`test_follower_that_applies_nothing_for_long_is_stuck`.
