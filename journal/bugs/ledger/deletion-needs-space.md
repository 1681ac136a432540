# A deletion freed nothing on a full disk

**Found by** a tester (a model).

**Symptom.** On full disks, deleting a sweep of 60 MiB was acknowledged, but no replica shrank. A host with 50 MiB free that had missed the deletion of 255 MiB reloaded its replica forever.

**Cause.** SQLite overwrote every freed page, and moved other pages into them in the same commit. A deletion thus needed a write-ahead log as large as its rows.

**Fix.** `secure_delete = FAST` and `auto_vacuum = INCREMENTAL`. The file shrinks afterwards, 1,000 pages at a time.
A host that is short of space, and whose replica is larger than the leader's, releases its reserve in order to catch up.

**Cost.** Up to 256 KiB of unused pages stay in the file, and they are not zeroed.

**Tests.** `test_a_deletion_needs_little_space_and_frees_that_of_its_rows`, and `check_full_host_applies_the_deletions_that_it_missed` in `tests/replication/test_full_disks.py`.
