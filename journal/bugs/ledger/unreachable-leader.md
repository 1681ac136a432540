# A leader that could call out, but not be called, was never replaced

**Found by** a tester (a model).

**Symptom.** Behind a firewall for incoming packets, the leader kept its term. Every submission got 503, and `/health` was 200.

**Cause.** Its heartbeats use its own connections, and the followers' failed calls had no effect.

**Fix.** Each follower calls the leader every second, or less often in a large cluster. After 4 s of failures it reports that in `/health` and in its answers to heartbeats.
A leader that a majority cannot call resigns, and does not stand for 15 s, since it would otherwise win again.

Checking only after a failed call was tried first. It left the leader in place when clients wrote through one follower only.

**Test.** `test_leader_that_cannot_be_called_is_replaced`.
