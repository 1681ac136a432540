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

## On idle machines

These runs used virtual machines of 8 or 12 cores that did nothing else. Each figure is from the last period of a run.

| Machine and change | Commits a second | Leader, cores | Followers | Reads p99, s |
|---|--:|--:|--:|--:|
| Zen 5, four runs on two machines | 5,157 to 5,251 | 0.86 to 0.90 | 0.67 to 0.71 | 0.21 to 0.45 |
| The first of those, with no worker on the leader (`--without-leader`) | 5,095 | 0.70 | 0.85 | 0.23 |
| A slower machine that was started together with the second | 2,964 | 0.84 | 0.65 | 1.2 |
| Zen 3, four runs on two machines | 2,421 to 4,094 | 0.77 to 0.86 | 0.62 to 0.66 | 0.64 to 1.05 |

So the rate is met on the faster machines, with no change to the commit path, and missed on the others. The leader's
profile is flat: applying results is 16% of its Python time, its own workers 10%, scheduling 8% and decoding entries 7%.

Keeping workers off the leader only moves the load to the followers, so hosts have no such rule. Two other ideas were not
built. Summing a lease's batches gains nothing when a lease is one batch of ten configurations. Uploading a decoder model
only when a second machine needs it would lose the model with its worker, and it cannot be rebuilt bit for bit.

## Clients behind workers' handshakes

After the leader was killed, the benchmark saw no new commit for 6.6 to 11 s, although one run's log had a new term
after 0.9 s. The guess was that clients wait in the queue of TLS handshakes with 330 workers. A separate queue changed
nothing, because the benchmark's client knew only the dead host. With that corrected, the pauses on the Zen 3 machines were
7.9, 7.8, 7.1 and 4.4 s with one queue, and 5.5, 4.7 and 4.2 s with two. Those machines were overloaded, and showed
2 to 4.6 s without a fault. Workers mark their handshakes with an ALPN name, which the listener reads before any cryptography.
