# A year of history: starts and catch-up

## Problem

With 500,000 stored configurations, a host should start within 15 s, and vote again within 15 s after ten minutes away.
Such a ledger has 4.2 million rows in 5.1 GB. A start verified them on two threads. A returning host applied every missed record, at 2.5 ms a
configuration. Ten minutes at 80 configurations a second are 48,000, so that is 120 s by arithmetic.

All figures are from 8 cores of a shared 32-core machine. "Load" is its load average, which was never low.

## The start

| Option | Verdict |
|---|---|
| Verify in the background | Not built. A corrupt replica would count as intact at a cold start, and reads need every row's checksum to notice a hidden row. |
| Threads, with `group_concat` to keep the scan inside SQLite | Tried on 650,000 rows: 1.7 s of CPU time before any hashing, against 2.0 s for fetching each row. It would also depend on how each SQLite version treats NUL in text. |
| A Python function that SQLite calls for each row | Tried: 0.8 s against 1.4 s for the fetch, which is a fifth of the whole scan. It hides exceptions, so it was left out. |
| Hashes of the file's pages | Not built. They would have to follow SQLite's own checkpoints atomically. It is the only option whose CPU time is near that of reading the file, which is 1 s. |
| Processes | Chosen. Each takes ranges of rowids and one range of the index. If a process fails, the host runs that part itself, which tells corruption from other causes. |

`PRAGMA integrity_check` cannot be divided, and takes 2.7 times as long as `quick_check`. Its extra work is to compare the index with the rows.
The processes do that with a sum over keys and rowids, and check the index's order.

| Opening the file, from the page cache | Load | Seconds | CPU seconds |
|---|--:|--:|--:|
| Before | 24 | 27.5, 25.5 | 42 |
| Rows in 8 processes, the index in one | 24 | 14.2, 12.9 | 43 |
| The index divided too, and no BLAS threads in the processes | not recorded | 7.3 | 41 |
| The same | 58 | 24 to 30 | 41 |

The first guess was that the rows would be the slow part. The index alone took 9.5 s. The CPU time has not fallen, so the target needs about three free cores.

A ledger of 200,000 sweeps needs 6.4 s of CPU time to load them, and 4.9 s once the catalog is built with one sort. At 300 configurations a sweep it is 0.5 s.

## Catch-up

| Option | Verdict |
|---|---|
| Vote once the log is synced, and apply it later | Not built. The host could answer no read for 100 s, and as a leader it would stop the cluster. |
| Send the rows above a rowid | Not built. It finds no deleted row, and `VACUUM` renumbers rows. |
| Compare the rows' checksums, which both hosts have in memory | Chosen. It is exact for any absence, for deletions and for a forked history, and the protocol sees an ordinary snapshot. |

The log is now kept for 30 s instead of 15 minutes, so a replay takes at most about 6 s. The source keeps its log for 30 s after a snapshot's last
chunk, or a busy cluster would send snapshots for ever. The manifest has 34 MB at this size.

For 48,000 missed configurations, the first version took 7.9 s to write a delta of 490 MB, and 10.5 s to install it.

| Change | Gain in CPU time |
|---|---|
| A bit filter before the binary searches | 1.46 s to 0.33 s |
| Pages of 32 KiB in the delta | 490 MB to 393 MB, and about 0.5 s |
| The source verifies only whole snapshots. A receiver that gets a corrupt delta asks for one. | 2.3 s of elapsed time |

While a 5 GB snapshot ended, the leader lost its term once. It unlinked that file on its event loop, which is the likely cause. That now runs in a thread, and the next run kept its term.

## Results

`python -m benchmarks.cluster.ledger history`, one run at a load of 45 to 100, from the start of the process until the host votes:

| Case | Seconds | CPU seconds | Memory |
|---|--:|--:|--:|
| Restart | 23.6 | 36 | 217 MiB |
| With an empty page cache | 21.0 | 38 | 217 MiB |
| After 48,000 missed configurations | 29.1, of which the delta took about 10 | 44 | 360 MiB |
| With an empty disk | 77.7 | 51 | 224 MiB |

At that load all of them **miss** 15 s. In an earlier run at a load of about 25, a restarted host started etcd 8 s after the previous process did.
A host that was only paused or cut off pays the delta alone. One that also restarts after ten minutes at full load probably misses 15 s on a quiet machine too.

A whole agent on that ledger, at a load of 73, held 278 MiB, and 403 MiB after reading 60,000 results.
Lists, searches and the status took at most 21 ms, and the first progress of 300 configurations 0.15 s. Their first results took 0.24 to 0.41 s, or 0.7 s with
details, and then 0.06 s. Those first reads **miss** 200 ms. Their time goes into building each document, and does not depend on the history.
