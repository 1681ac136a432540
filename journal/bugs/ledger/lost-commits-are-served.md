# A host served fewer commits than it had acknowledged

**Found by** testers (models): one on real processes, and one by reading `check_disk`.

**Symptom.** After one flipped bit in `replica.sqlite-wal` and a reboot, a cluster of one host started without 2 of 5 completed sweeps. In a larger cluster,
a host whose high-water mark proved a rollback overwrote that mark, and then took part in `cluster recover`.

**Cause.** SQLite takes a damaged frame for the end of its log. Nothing else on the disk recorded how far the ledger had come, and the mark's evidence was dropped.

**Fix.** After each record, a host writes its position to `identity/NAME/synced-position.json`, and its mark keeps that position through a rollback.
No epoch starts, forced or not, if the hosts that once synced more than every reachable log has are a majority together with the absent ones. A minority
may only have lost a record that was never committed, so it blocks nothing. The reason names `cluster restore`, which also disables tokens whose revocation may be lost.

Scanning the write-ahead log for valid frames after an invalid one was rejected: it cannot tell damage to the last commit from a torn write, and misses a truncated or deleted file.

**Limit.** An image of a whole machine, with a reboot, leaves no evidence. Only a sole voter syncs the file, so another host's can be 30 s old after a power loss.

**Tests.** `replication/test_damaged_files.py`.

**Cost.** One small write for each record (median 0.03 ms), and for a cluster of one host a second sync (0.6 ms on a busy machine).

## What a second tester found

A model tried the fix on real clusters, and proposed the first two changes.

- **An empty host hid a known loss.** With one damaged log and one lost directory of three, `recover` succeeded and dropped a sweep. An empty host now counts as a possible holder of the record, as an absent one does (`test_empty_host_does_not_permit_a_recovery_with_a_rolled_back_disk`).
- After a copy of a directory had run, an interrupted start of the original took the copy's position for its own, and refused to start. The mark keeps the directory that made the progress (`test_copied_directory.py`).
- A copy of a running cluster [did not start](../operations/copied-output-directory-refused.md).
