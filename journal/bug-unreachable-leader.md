# A leader that could call out, but not be called, was never replaced

**Found by** a tester (a model).

**Symptom.** Behind a firewall for incoming packets, the leader kept its term. Every submission got 503, and `/health` was 200.

**Cause.** Its heartbeats use its own connections, and the followers' failed calls had no effect.

**Fix.** After a failed or slow call, a follower calls the leader until it answers. After 4 s it reports that in `/health` and in its answers to heartbeats.
A leader that a majority cannot call resigns, and does not stand for 15 s, since it would otherwise win again.

**Test.** `test_leader_that_cannot_be_called_is_replaced`.
