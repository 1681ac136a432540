# A follower with a stalled disk kept its configurations

**Found by** a tester (a model). After the [first fix](../ledger/stalled-disk-stops-the-cluster.md), a rerun of its script still left 1 of
40 configurations `running` for 125 s.

**Cause.** The host refused blobs, but went on sending updates to the scheduler, so it kept the leases that waited for its own
replica.

**Fix.** A host whose disk hangs sends no updates, so the leader gives all of its work away.

**Test.** `tests/deployment/test_stalled_disk.py`.
