# What blocks an agent's event loop

## The problem

With 1,000 simulated workers of 8 cores, three hosts kept 76 to 86% of the cores busy, and reads had a p99 of 1.4 to 3.2 s
([leases-at-scale.md](leases-at-scale.md)). `benchmarks.cluster.many_workers` ran under py-spy, and with temporary timers around each stage of a read.

The profile was flat: no function had over 7%. The timers said more. A read is a chain of about 25 iterations of two event loops, and the leader's
iterations took 30 to 60 ms, because each ran several slices of bulk work. A read spent 225 ms in its confirmation, on a disk that syncs in 2 ms.

## Changes

Each row is **one run** on 6 vCPUs of a shared Xeon, at load averages of 20 to 100, on top of the rows before it. Other programs took up to a third of an agent's time.
So each row gives the quantity that its change acts on, and not the cluster's throughput.

| Change | Quantity | Before | After |
|---|---|--:|--:|
| Garbage collections within a budget of time | The leader's time in young collections, and the longest one | 6%, 116 ms | 1%, 18 ms |
| A worker tries each follower twice before the leader must accept it | The leader's workers | 302 | 71 |
| Workers withhold progress that a busy host would not pass on | A follower's time in `record_progress` | 2.8% | under 1% |
| Leases stay long while their user has unplanned configurations | Holds in 200 s, 50 workers on a virtual clock | 10,430 | 7,601 |
| Slices of 1 ms instead of 5, with the rows above | Median read in the third minute | 0.34 s | 0.25 s |
| Eight empty iterations between two slices | Median confirmation in the first minute | 225 ms | 70 ms |
| Checkpoints of 500 rows instead of 4,000; a user's slot no longer pauses for the time of a confirmation | p99 of reads in the third minute, against the run before the empty iterations | 1.17 s | 0.42 s |
| A new leader loads its queue without waiting for its rounds of offers; a saturated host moves its excess workers | Use in the minute after the leader is killed | 27% | 71 to 77% |
| The hosts' states go before reads and before that queue | A new leader's first update, and the commit pause | 3.5 s, 5.3 s | 0.25 s, 2.3 s |

Not measured by themselves: two fewer scans of a plan's summary, which were 7% of a follower's profile while it took plans; 20% instead of 10% of a saturated
leader for grants; and the final slice of 2 ms, which halves the empty iterations.

| Fourth minute, one run each | Use | Committed shots | Read, median and p99 | Submission, p99 | Largest agent |
|---|--:|--:|--:|--:|--:|
| Before, 6 shared vCPUs | 75% | 49% | 0.74 and 2.34 s | 2.7 s | 1,162 MiB |
| The first five rows, 6 shared vCPUs | 94% | 87% | 0.43 and 1.53 s | 1.4 s | 1,107 MiB |
| The same on a quiet Zen 3 with 32 vCPUs (c0123f17) | 97% | 105% | 0.31 and 1.46 s | 1.6 s | 1,143 MiB |
| The first seven rows, 6 shared vCPUs, with agents waiting for a core for 15% of the time | 85% | 71% | 0.17 and 0.59 s | 0.7 s | 1,096 MiB |
| All rows (20d60ef3), 6 shared vCPUs at a load average of 75 to 90 | 90% | 81% | 0.39 and 0.94 s | 1.4 s | 1,128 MiB |

The families of a cold start end together, so that minute is better than the mean. Minutes 2 to 6 of the last run had a use of 68, 92, 90, 84 and 76%,
committed 1, 26, 81, 84 and 60%, and a read p99 of 0.8 to 1.5 s. **The targets are still missed.** Its reads were slower than those of the run before. The bound on a pause and
the machine's load both changed between them, and were not separated.

## Wrong guesses

- An earlier entry calls garbage collection a wrong guess, since it takes only 3 to 6%. But young collections freed under 2,100 objects a minute, so nearly all of
  that was waste. Objects that the budget skips are frozen until a full collection, which takes 0.35 to 0.5 s and gets 0.1% of the time.
- Short slices alone did little. The chain's length matters, not the slice's: an empty iteration takes microseconds.
- **Short slices made a failover worse.** The queue was loaded one slice for each round of offers, so a slice of a fifth made that five times as slow.
- **A pause of eight iterations was unbounded.** During a long read each iteration took 5 ms or more, so bulk work got a twentieth of the loop. Commits then paused for
  5 to 14 s after an election. A pause now also ends after 4 ms.
- The leader was taken for the bottleneck. Once it has few workers, the followers are: their queues of reports are full while the leader has no machine waiting.

## Open

- A result document of 300 running configurations takes up to 0.3 s of CPU time, and those are 15% of this benchmark's reads. A p99 of 0.2 s needs a cheaper encoding, or a process of its own.
- In the fifth minute all workers plan at once again, and use fell to 63% in the run of the first five rows. A follower takes about 6 ms for a plan, a third of it in scans of its summary.
- A new leader grants only audits for about 14 s, until it has all 60,000 events of the hosts' states. Most are holds, which a host could merge by window.
- While 1,000 workers connect at once, clients wait in the same queue of TLS handshakes. One submission of the last run timed out there; its client knew only one host.
- A follower holds about 1.1 GiB, and 1.3 GiB after a failover.
- A confirmation still waits behind the log's writes. Confirming the leader's term by separate calls would change the replication protocol, so it was not tried.
