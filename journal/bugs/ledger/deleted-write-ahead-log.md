# A deleted write-ahead log went unnoticed

**Found by** a tester (a model).

**Symptom.** After `replica.sqlite-wal` was deleted, the leader kept acknowledging into the unlinked file, and every backup and snapshot failed.

**Cause.** Only the main file's inode was compared after a write.

**Fix.** All three files are compared, after each write, before each snapshot and every second. The reload closes the database, which moves the
unlinked log's commits into the main file.

**Tests.** `test_a_write_to_a_deleted_file_is_not_confirmed` and `test_reopening_after_a_deleted_write_ahead_log_keeps_its_records`.
