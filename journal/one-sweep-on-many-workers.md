# One sweep on many workers

## The problem

On 125 real workers the reference sweep [took 111 s](where-the-time-goes.md) against a limit of 54, while the leader idled. So the policy lost the time: 25 s
at the start, and 25 s in a tail. `python -m benchmarks.cluster.virtual_sweep` imitates that run on a virtual clock, with the real scheduler. Its costs
come from the run's traces. It gave 123 s where the real cluster took 111, with the same phases and the same overloaded last auditor.

Its own limit is about 86 s: 72 s for the shots, one compilation on each machine and one audited batch for each worker, 10 s of idle cores during
the searches and plans, and 4 s for the last audit.

## Changes

Each row adds to the previous ones. The times are means of 4 to 8 seeds, whose range is about 3 s to each side. None was measured on real machines.

| Change | Seconds | Compilations, CPU s | Audits, CPU s |
|---|--:|--:|--:|
| Before | 122.9 | 10,500 | 10,300 |
| Batches go to the least busy auditor that has the programs, or to an idle one. Plans go to a worker of the same family. A family's windows close together. Workers are verified early. | 107.8 | 10,700 | 10,900 |
| Idle machines join a family before its first plan. A family's remaining work counts each timeline once. | 101.2 | 8,300 | 10,300 |
| The searching machine leaves plans to the machines that are about to join | 99.8 | 6,200 | 10,100 |
| Members that are behind catch up first, so that all have the same last batch | 100.0 | 6,200 | 9,500 |
| An unverified worker's first plan goes to its successor in the ring | 98.8 | 7,000 | 9,200 |
| A machine first runs the timeline that has the fewest machines | 98.2 | 7,700 | 9,200 |
| The random batch shares a round with the latest one again (99.3 before, on 8 seeds) | 97.5 | 7,700 | 9,800 |
| Without the rule of the fewest machines (97.7 before, after [other fixes](bugs/scheduling/long-waits-after-worker-faults.md)) | 95.9 | 6,900 | 9,700 |

## What we found

- **The tail was one auditor.** Candidates were the first four holders of the programs, in a fixed order, and a worker took up to 8 audits.
- **74 machines idled because a shot's cost was unknown.** Before the first plan a family had no estimated work, so nobody joined it. Only machines
  without any other work now assume a pessimistic cost.
- **Trust was on the critical path twice.** Audits within a family leave 30 separate groups of workers that agree. The hosts verified 9 of them, and the others needed
  a second audit with a cold compilation, so plans that ended at 13 s were committed at 19 to 27 s. One ring audit for each worker connects the groups.
  The same second audit of batches fell into the tail, so it now comes at the start.
- **A repeated compilation cost its member the shared timeline for good.** A compilation that waits for a cache's lock looks like a straggler, and its repetition
  moved it to a family of its own. The real run had 7 such members, whose batches cost twice as much. A first model in which the waiting used no CPU time
  had 100 of them, and 82,000 CPU seconds of sampling instead of 60,000. They now return with their plan.

## What failed

- A round of its own for the random batch, so that the whole family shares the latest one. It saves 550 CPU seconds, but rounds run in sequence, and the tail grew by 1.8 s.
- Running first the timeline that has the fewest machines. Its gain of 0.6 s was noise. With a backlog, a family's timelines then all end late instead of in turn,
  and the second minute committed 15% of the cores' shots instead of 31%.
- Leaving a family's last batches to its least busy machines: 95.7 s against 95.9.
- Taking the random batch from a family's cheapest member. It gains 1.4 s on all seeds, but would never sample the members with the most decoding.
- Letting an idle machine join only if each core has 2.5 compilations' worth of work left, instead of 1. It saves 1,500 CPU seconds and takes 2.1 s longer.

## The last audits

The [second real run](where-the-time-goes.md#second-table-at-08aef21a) still ended with 12 s of audits. The plan was to split those by member. A trace of the virtual sweep
showed another cause: nearly all of the last leases had **one** member, the one with the random batch. Its two batches ran in sequence, on a quarter of an idle machine.

These are means of seeds 0 to 5, whose range is about 4 s to each side. None was measured on real machines.

| Change, added to the previous ones | Seconds | Audits, CPU s |
|---|--:|--:|
| Before | 96.8 | 9,760 |
| The random batch has a lease of its own on the same auditor, and the latest one shares the family's timeline. The vote needs both. | 94.1 | 9,210 |
| If several machines run a family, its auditor takes only the members that it has compiled | 92.8 | 8,950 |
| Rejected: a family's audit is divided among the idle machines that have its programs | 93.4 | 9,080 |
| Rejected: an idle auditor's compilations are priced by the family's size | 93.8 | 9,110 |

The second step is within the noise in time, and is kept for its CPU time. Dividing gains nothing, because ten members take 4.4 s on 8 cores and the costliest
one takes 4.2 s by itself. Both rejected changes are in `experiments/split_audits.patch`.

## Auditors that could not join

A third real run took 107 s against a limit of 53, and the virtual sweep's costs were calibrated on it. In its traces, the families with the slowest searches found no idle machine.
One audit of a plan kept a machine from joining any family of the sweep, and it then often joined another family than the one whose programs it had just compiled.

These are means of seeds 0 to 5 on the virtual clock. Single runs range from 85 to 108 s because of their last audits, so only the other columns show a gain.

| Change | Seconds | Last batch, s | Rebuilds | Compilations, CPU s |
|---|--:|--:|--:|--:|
| Before | 92.6 | 87.0 | 1,334 | 8,290 |
| An auditor of plans may join, and prefers their family | 92.5 | 84.2 | 1,174 | 7,505 |
| Alone: a machine copies members before its own plan has committed | 93.7 | 85.3 | 1,300 | 8,228 |
| Both (chosen) | 91.6 | 84.1 | 1,128 | 7,336 |
| Rejected: also divide the plans evenly among a family's machines | 93.5 | 86.2 | 1,201 | 7,694 |

1.5 times the limit, 80 s, is **missed**. The leases alone take 69 s of every core, and cores idle for about 10 s in the head and 10 s in the tail.
A timeline still has 6.2 members. A third of the families have two timelines, and the other small groups run while cores would idle.
Moving machines between families early, instead of joining late, was not built: with four machines for each family, it would save an estimated 2 s.

## Open

- **Committed shots still come late**: 10% after 70 s and 85 to 95% after 90 s. A worker runs only 15 batches of each member, and every window repeats its latest one.
  A second window in the middle would cost 6.5% of the cluster, so progress shows in `held_shots` instead.
- Families end between 61 and 92 s, because each gets whole machines. Late joiners cost 70 CPU seconds each before their first batch counts.
- Sampling a plan before its commit was not built. With the ring audit, most plans are committed within a second of their end.
