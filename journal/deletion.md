# Deleting sweeps

## Problem

Nothing could be deleted, so a full disk refused new work until someone added space. A deletion must free the space on every host,
never change another sweep, and never be undone by a retry or a lagging host.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| When do the rows go? | `DeleteSweep` hides the sweep, and the leader appends `PurgeSweeps` entries of about 1,000 rows each. | All in one entry: 10,000 configurations have 90,000 rows, which would stop heartbeats for seconds, and need a write-ahead log of their own size on a full disk. Each host by itself: the purge changes shared rows, so hosts would differ. |
| What stops a retry of the submission? | One row with the ID, which is a hash of the owner and the idempotency key. | An expiry: no bound on a delay is known. |
| A delayed copy of a refused deletion | Its outcome is stored, also for an unknown ID, so it stays refused. | Answering 404 or 409 from the replica: the copy would delete the sweep once it exists or has ended. |
| What does `submit_or_resume` do? | After 410 it takes its next key, as after a cancellation. | Returning the error: the same file could never run again. |
| A full disk | Each host holds an unlinked file of 32 MiB, and frees it when an owner asks for a deletion. That needs no quorum. | Freeing it at the first failed write: running sweeps would use it up before the deletion comes. A named file: every copy of the directory would carry it. |
| Each user's storage | Each host sums its own stored rows by sweep, in the scan at its start and in each checkpoint. | A field in the sweep's row: the state machine would have to compress every row. One `GROUP BY` at the start took 2.3 s for 650,000 rows, more than their verification. |

## The audit of growth

| Table | Before | Now |
|---|---|---|
| Rows of a configuration, `plan_details` | Kept | Purged with the sweep |
| `request_outcomes` | One row for each cancellation, estimate and failed estimate, for ever | Under the sweep's ID, and purged with it. The tombstone answers later copies. |
| `shared_values` | Global, without a count | One copy for each sweep. The upgrade converts them. |
| `holder_pages`, `reuse_sources`, `estimate_runs`, `shared_batches`, `shared_pages` | Kept. Short last batches were never evicted. | They go with their last holder, also after a discarded plan. A short batch goes with its configuration. |
| `plan_sources`, offered prefixes | Named one configuration | They pass to one of the 16 newest remaining holders. |
| `unaudited_results`, `unaudited_counts` | One row for each lease of a worker, and for each worker process | Found through `unaudited_pages`. A worker's count goes with its last row. |
| What release 0.4 stored for reuse | Unreachable after the upgrade | Deleted by the upgrade |
| `users`, `worker_credentials`, `certificates`, `suspect_workers`, `epoch_ends`, `epoch_labels` | One small row for each | Unchanged. Each refuses something later, so they are a stated exception. |

## Unaudited batches

A worker's batch in sweep A may be copied by sweep B. If the worker later proves faulty, its results are repeated with A's plan, and B is
disputed through A's record. Deleting that record would leave B wrong and unflagged. So the purge records each such batch again for a holder that
has a copy. A batch that nobody holds could still be reused from `shared_batches` with no plan to repeat it, so those rows go.

## Checks

`tests/ledger/test_deletion.py` applies random entries with deletions and steps of five rows. No other sweep may change, a replica with another checkpoint must have
equal rows, and deleting everything must leave only tombstones. `tests/replication/test_deletion.py` fills a real 1 GiB file system under three hosts.

Deleting every sweep of the stored 0.4 logs found a bug that the random entries had missed. Ending a configuration between a discarded plan and the next one
divided by its `batch_size` of 0, in the state machine, so that record would have stopped every host. No release has it.

## Limits

- The file shrinks within seconds, but the write-ahead log keeps up to 4 MiB.
- A host that was down with a full disk needs space for its delta before it frees anything.
- The reserve is lost with the process, and a host cannot start on a full disk.
