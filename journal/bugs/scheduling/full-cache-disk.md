# A worker filled a small disk with optional entries

**Found by** a tester (a model). On a 100 MiB `--cache-dir` the 13th configuration never compiled.

**Cause.** The stage caches grew to fixed limits whatever the disk, and evicted only after a successful write.

**Fix.** Each takes at most an eighth of the space that the disk has for it, and evicts at every use while under 512 MiB are free.

**Test.** `tests/compiler/test_stage_cache.py`: `test_entries_leave_most_of_a_small_disk_free`.
