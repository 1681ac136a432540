# Eight seconds of read errors destroyed the ledger

**Found by** a tester (a model). The [fix for an unreadable first sector](unreadable-replica.md) caused it: no stored byte was
damaged, yet all three copies of a local cluster were lost.

**Cause.** A read error counted as corruption, so the file was renamed. Its empty successor failed too, and the next attempt renamed
that over the first.

**Fix.** No quarantined file is overwritten. While the replica has no record, the host verifies the file that it stands in for
again, and takes it back with the highest promise. Version 0.3 had the same weakness for errors outside the header, which SQLite
reports as corruption. A probe of the device with a new file was rejected: the page cache would answer it.

**Test.** `tests/ledger/test_replica.py`: `test_passing_read_errors_lose_no_record`.

A second tester (a model) interrupted the renames. The file then verified without its log, and one host lost an acknowledged sweep.
The prefix is now recorded first, and every open completes the renames:
`test_an_interrupted_quarantine_keeps_the_log_with_its_file`.
