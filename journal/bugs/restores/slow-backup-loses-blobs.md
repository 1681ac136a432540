# A backup that lasted over 30 s failed under load

**Found by** a tester (a model). With 10,000 stored circuits and a running sweep, 5 of 6 backups failed.

**Cause.** The source deleted the decoder model of each configuration that had ended 30 s earlier, while the backup copied blobs
one at a time.

**Fix.** The backup makes its source retain blobs until the copy ends, and downloads eight at once.

**Test.** `tests/deployment/test_backup.py`: `test_slow_backup_gets_the_blobs_of_configurations_that_end`.

**Cost.** The source deletes no blob during a backup.
