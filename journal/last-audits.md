# The last audits of a sweep, and slow auditors

## The problem

The reference sweep took 107 s on 125 real workers of 8 cores, against a limit of 53. Audits of batches took 8,500 CPU seconds, and the traces showed three delays:

- The last 9 s were audits of 8 to 10 members on machines without their programs. Those took 14 to 20 s, where a busy machine with the programs took 4 to 10.
- Hosts repeated 9 of the 30 searches. Three of those families began sampling after 25 s instead of about 16, and one of them ended last.
- Elsewhere, one throttled auditor had doubled a host's sweep, since an audit moved only after 2 minutes.

## One repetition for two windows

A window's latest batch is repeated to show that its worker was still right after the others. The auditor shows the same of itself: it computes a batch of that configuration,
with the same programs, and another machine agrees. So if the auditor has closed a window of its own before the audit starts, that window needs no repetition of its latest batch.
Its random batch, outliers and short last batch are still repeated. If the auditor gives no agreeing vote, its latest batch is audited after all.

A worker that ends a configuration first waits for the next one to end, for at most 15 s, and then audits it. The one with the lower latest index is the auditor, so a fault that
begins at some index is caught too. The other direction was as fast: 89.6 s against 89.4. Both must be workers or both hosts, on different machines.
A randomized test breaks one machine at any step, among hosts, two workers or five.

## Changes

`benchmarks.cluster.virtual_sweep` with the real run's costs, as means of seeds 0 to 5, whose range is about 3 s to each side. Each row adds to the previous ones.

| Change | Seconds | Audits, CPU s | From the last batch to the end, s |
|---|--:|--:|--:|
| Before | 90.3 | 9,010 | 4.8 |
| No idle machine compiles for an audit. A worker repeats a search beside the host. Slow audits run twice. | 89.9 | 9,260 | 4.8 |
| One repetition for two windows | 89.4 | 7,180 | 5.3 |
| An idle machine with the programs comes before a busy one that would save a repetition | 88.9 | 7,610 | 4.4 |

**The time hardly changed**, and the differences are within the noise. Pairs save a third of the batch audits' CPU time, but the sweep ends with its slowest family,
and the machines that become free sooner spend the gain on joining others. With the former costs the sweep even took 94.0 s instead of 93.0. The virtual hosts are as fast as workers,
and its compilations do not slow each other as real ones do, so the second row can gain only on real machines. It was not measured there by itself.

One run took 113 s, and showed an older defect. To repeat a slow batch, the leader forgets the programs of that configuration's busy machines. Seven audits then went to the one
machine that it still knew, and others to machines that had to compile. Audits now use every machine that has not reported closing the programs.

## What failed

- Not waiting for a pair while any machine is idle: 8,340 CPU seconds, and no shorter tail.
- Auditing a running lease's last batch in advance was not built. A random batch or an outlier runs alone for about 4 s, and is known only when its window closes, so the tail would stay.

## Slow auditors

A second machine runs an audit once that has taken 2 s longer than the worker's own lease, if it should need under half of the remaining time. The first agreeing vote counts,
and the loser is the last choice for 60 s. A host's check of a sweep's first batch is never replaced, since two verified workers may have got one fault.

A first version compared only with the expected CPU time. On a cluster where every lease waited, it gave 4 in 10 configurations a second auditor, and still 2 in 10 after an election, when no lease's time was known.
The worker's elapsed time now comes with its hold, and a machine whose own leases make no progress does not count as faster.

`benchmarks.throughput.slow_auditor` runs 6 configurations on a host and two real workers of one core, on a heavily loaded machine. One worker stalls for 20 s in each audit.

| Version | Time with the stalls, over the same cluster's time without |
|---|---|
| Before | 1.67, 1.48, 1.51 |
| A second auditor | 1.55, 1.13 |
| The slow worker also comes after computing hosts | 1.51, 1.15 |
| An auditor that was wrongly taken for slow may be the second one | 1.21, 1.36 |
| A window waits for room on another machine, instead of going to the slow one | 0.89, 0.91 |

The machine's load varied by about 15% between two sweeps. A host whose only other machine is slow still waits for it, since its results would otherwise be committed without an audit.

## What stands in the way

Without any audit, the virtual sweep would be at most about 12 s shorter: 7.6 s of CPU time and 4.4 s of tail. The tail is one batch of ten members, or one lone batch.
