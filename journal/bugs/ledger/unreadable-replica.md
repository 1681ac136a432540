# An unreadable first sector stopped a host for good

**Found by** a tester (a model).

**Symptom.** With EIO at the start of `replica.sqlite`, the agent crashed at every start with "cannot write".

**Cause.** Every `SQLITE_IOERR` counted as a full disk. SQLite itself turns a read error into corruption, except in the header.

**Fix.** The three codes for read errors count as corruption, so the host sets the file aside and copies a snapshot.

**Test.** `test_an_unreadable_first_sector_gives_an_empty_replica`.
