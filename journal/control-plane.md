# Three hosts and 1,000 workers

## Problem

128 hosts committed about 310 batches a second. The target is 5,000, with the leader below one core and reads within 200 ms.

## Limits

| Resource | Tiny batch, 4 QPUs | Reference batch, 52 QPUs | At 5,000 a second |
|---|--:|--:|---|
| Log syncs | 1 a record | 1 a record | 20 entries of 256 results; no limit |
| JSON, and compressed (random counters) | 1.6 and 0.4 KB | 10 and 4.3 KB | 2 or 22 MB/s to each host |
| Decoding and applying, on every host | 37 us | 150 us with its reuse row | 0.2 or 0.75 cores |
| Receiving, checking and encoding, on one host | 34 us | 220 us | a third on each |

These are loops in one process. The event loop is the limit: 200 us a batch. A running agent was two to three times slower
than these loops, probably through cache misses, and also pays for TLS and scheduling. A plan costs much more than
a batch: each host syncs its decoder model of 0.5 MB twice (file and directory), and one decompresses and hashes 3 MB.

## Steps

`python -m benchmarks.cluster.many_workers`: 1,000 TLS connections offer 5,260 tiny batches a second. Each row is one run on
a 32-core machine at a load average of 30 to 65, so differences below about 30% are noise. No run on an idle machine succeeded.

| Change | Commits a second | Leader, cores | Reads p99, s |
|---|--:|--:|--:|
| First version | 0 to 46, with constant elections | 0.8 | 9 to 33 |
| At most 200 handshakes a second, newest first | 93 to 132, still with elections | 0.6 | 8 |
| 125 handshakes, 16 messages a loop iteration, rarer garbage collection | 1,430 to 1,510 | 0.85 | 2.0 |
| Reuse rows at a bounded rate, one compressor, fewer usage events and overload checks | 2,510 to 3,260 | 0.85 to 0.94 | 0.8 to 1.2 |
| A lease's results in one message, no checkpoint for repeated rows, untracked structs | 3,920 to 4,220 | 0.89 | 0.9 to 1.0 |
| A small backlog, and one entry of 256 results in flight | 2,090 to 2,330 | 0.70 | 0.4 |
| Four entries in flight (chosen) | 3,280 to 3,520 | 0.76 to 0.92 | 0.6 to 0.9 |

The target is missed. In one process, dropping the reuse row and its look-up took applying and checkpointing from 143 to 30 us.

- The guess was that scheduling would be the bottleneck. It is about a tenth of the leader's time.
- The first collapse was TLS: handshakes took 63% of the loop, heartbeats timed out, and each election made the workers
  connect again. Serving the newest connection first lets some finish before their timeouts.
- A garbage collection threshold of 100,000 saved CPU time, but paused an agent for 1.5 s, which exceeds the leader's
  timeout. Most of the heap was the backlog of results, so that is now 2 leases a core.
- With 12,000 reference configurations, 1,000 workers want to commit 200 plans a second at the start. While an upload
  waited for the ledger, its worker idled: 1 to 18 batches a second for 160 s. A host now takes the model into memory, and a
  machine with two uncommitted plans a slot runs batches instead. From 60 to 210 s that gave 297 to 303 batches a second,
  of a possible 303. The next minute fell to 220, with reads of up to 2.8 s, while the leader got only half a core.

## Not tried

Keeping workers off the leader, summing a lease's batches before they commit, and uploading a decoder model only once a
second machine needs it.
