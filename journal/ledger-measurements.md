# Ledger measurements before 0.2.0

These predate the replication state machine and ledger format 3.

From `python -m benchmarks.cluster.ledger`, with entries of the reference configuration on 64 QPUs. All hosts ran
on one busy 32-core AMD EPYC machine.

| Arguments | Measure | Result |
|---|---|---|
| `latency` | Commit a batch through a follower, 3 hosts | p50 15 ms, p99 23 ms |
| | Submit 300 configurations | p50 23 ms, p99 176 ms |
| | Confirm a read | p50 1.8 ms, p99 65 ms |
| | Concurrent commits | 1,260 batches/s |
| `restart` | Cold start with 100,000 finished and 12,000 queued, file in the page cache | 5.8 s, 57 MiB |
| | Refilling an empty disk at that size | 28 s |
