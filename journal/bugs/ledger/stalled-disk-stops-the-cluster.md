# One stalled disk stopped the cluster

**Found by** a tester (a model).

**Symptom.** While the leader's syncs blocked, nothing committed and every `/health` was 200. While a follower's did, no epoch could start: a new
attempt superseded the last every 4.3 s.

**Cause.** Only a write that had *failed* counted, and heartbeats do not touch the disk. A coordinator waited 5 s for the stalled host's promise,
but the others followed it for only 4 s. Storing a blob had no deadline, and starting etcd synced a directory within a call of 2.5 s.

**Fix.** `DiskMonitor` knows the age of the oldest open write, including a synced probe. A fixed deadline would depose each leader in turn when all disks
are slow, so a host gives way, as leader, candidate or coordinator, only if a majority reports responsive disks. A host that is still syncing a promise says
so after 1.25 s. The coordinator goes on without it if the others suffice, and otherwise asks again, which also keeps them following. A host whose disk
hangs is not ready, and refuses to store blobs.

**Tests.** `tests/replication/test_partial_failures.py`, with syncs of 5.5 s on every host as the opposite case.

**Cost.** One sync a second on each host, also when idle.
