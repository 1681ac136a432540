# A leader whose blob writes hung stayed the leader

**Found by** a tester (a model). With only the syncs of the leader's blobs hanging, no submission with a circuit was acknowledged
in 60 s, and every host's `/health` was 200.

**Cause.** The disk monitor timed the writes of records and of its own probe, but not those of blobs.

**Fix.** It times those too.

**Test.** `test_leader_is_replaced_if_only_its_blob_writes_hang` in `tests/replication/test_partial_failures.py`.

**Cost.** A leader that takes over 4 s to write one large blob resigns, if a majority has responsive disks.
