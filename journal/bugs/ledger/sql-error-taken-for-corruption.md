# An SQL error was taken for corruption

**Found by** a tester (a model), with SQLite 3.26.

**Symptom.** The first snapshot failed with "replica.sqlite is corrupt: near INTO: syntax error". The leader dropped its healthy replica, and the cluster stopped.

**Cause.** `VACUUM INTO` needs 3.27, which nothing checked, and every unlisted error code meant corruption.

**Fix.** A ledger does not open with an older SQLite. `SQLITE_ERROR` means corruption only if a new connection finds the schema's tables or columns missing.

**Tests.** `test_old_sqlite_is_refused` and `test_failed_statement_is_no_corruption`.

**Cost.** None.
