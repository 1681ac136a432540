# One refused sweep stopped the cluster

**Found by** a tester (a model).

**Symptom.** With 200 MiB free, a submission with 80 MiB of circuits got 507, and left 0 MiB free and about 700 unused files. Nothing was committed any more.

**Cause.** Every host stored the blobs before the leader checked the space. The failing checkpoint then skipped garbage collection, every time.

**Fix.** A submission with files or parts first asks the leader, with its compressed size and that of the host's other open submissions. Hosts that share a file system each count.
Collection runs before the checkpoint, and keeps the blobs that the stored checkpoint names. It deletes 256 files at a time, since 10,000 held up the event loop for 2 s.

**Cost.** One more call to the leader, and new circuits are compressed twice.

**Test.** `check_refused_sweep_stores_nothing` in `tests/replication/test_full_disks.py`.
