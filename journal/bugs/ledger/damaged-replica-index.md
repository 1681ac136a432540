# One bit in SQLite's index gave wrong counts

**Found by** a tester (a model).

**Symptom.** After one flipped bit in a running host's `replica.sqlite`, it replied `completed` with 0 shots and status 200, or 404.

**Cause.** Only rows that a lookup found had a checksum. An absent row was believed, and so was an old version of a row.

**Fix.** `RowChecksums` keeps each row's checksum in memory, from the verification at the start and from each commit. Every lookup, scan and
replacement is compared with it, and a record must be the one that its row names. A mismatch reloads the replica.

The seeded test then found a second fault: some damage to the index passes `PRAGMA integrity_check`, and `VACUUM INTO` copies it into snapshots.
The verification now reads the rows through the index.

**Tests.** `tests/ledger/test_database.py`.

**Cost.** 16 bytes of memory for each row.
