# The plan cache deleted the user's own files

**Found by** a tester (a model). With `$QPUNET_PLAN_CACHE` set to a scratch directory, `qpunet plan` deleted a 3 GiB file of
samples.

**Cause.** Eviction listed every file of the directory.

**Fix.** Entries, their locks and their temporary files have `.qpunet-stage` in their names, and only those are evicted. Matching
names of 64 hexadecimal digits would still have deleted from a content-addressed store.

**Cost.** Entries of earlier releases are never evicted.

**Test.** `tests/compiler/test_stage_cache.py`: `test_eviction_deletes_only_entries`.
