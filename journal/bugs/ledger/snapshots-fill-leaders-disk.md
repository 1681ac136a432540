# A host that caught up filled the leader's disk

**Found by** a tester (a model).

**Symptom.** A host without space for a replica of 122 MiB took the leader from 1,000 MiB free to 0, and most submissions got 507.
A host with space could not catch up if the leader had none for a second copy.

**Cause.** Each failed download was repeated at once, and the leader kept every abandoned snapshot for 30 s, and its journal for good. Neither side checked its space.

**Fix.** The receiver states how much it can take, and waits 5 s after a refusal. The source keeps one snapshot for each receiver, within a budget.
If a copy exceeds that, a subprocess [streams the replica's own file](../../full-disks.md). A fork checks the space before it is written.

**Cost.** While a stream is open, the source's write-ahead log grows. The stream ends if that growth exceeds the free space.

**Tests.** `check_catching_up_fills_no_disk` in `tests/replication/test_full_disks.py`, and `tests/ledger/test_disk_space.py`.
