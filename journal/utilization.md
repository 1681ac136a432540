# Where a sweep's core time goes

## Problem

Shots used 25.5 of 32 cores in a sweep of ten configurations, and 83% of 256 cores in the reference sweep.
`python -m benchmarks.throughput.utilization` was written to find the rest.

## One machine

`fidelities --max-shots 393216` took 33.5 s on 32 idle AMD EPYC vCPUs, at 09c05ce:

| | Links | QPUs | Decoders | Compiler | Agents | etcd | Unused |
|---|--:|--:|--:|--:|--:|--:|--:|
| Core-seconds | 129 | 110 | 478 | 49 | 12 | 5 | 290 |

About 210 of the unused core-seconds are the first 8 s, in which one search and then ten compilations run, and no shot can.
In the steady state, 0.7 to 2.0 cores were unused. `single` began its shots after 7.4 to 8.4 s, and ran them in 3.6 s on about 27 cores.
The start is therefore the loss that remains, and only a shorter plan can remove it.

Afterwards the batches in flight went from three to four times Little's count. In one pair of runs on a busy machine, the cores
without a runnable thread in the steady state fell from about 1.0 to between 0 and 0.3.

**Groups ended together.** Decoder nodes shared their time equally between a user's configurations, so the three groups in flight
finished within a second of each other. The next groups then computed links on four cores each, while the rest idled. Short batches of
one timeline now run oldest first. Slow and unmeasured decoders still share equally, so they delay no other member.
Three groups of eight in flight, directly on a `NodePool`, on 32 Xeon cores of which other programs used a part:

| Order | Seconds for nine groups | Decoders' CPU seconds |
|---|---|---|
| Equal shares | 10.6, 10.6, 11.1 | 138, 138, 141 |
| Oldest first | 9.9, 10.1 | 141, 139 |

The same table refutes a guess about caches. The machine now decodes about three configurations at once instead of eight, each with 34 MB
of tables, and decoding costs the same.

**A new configuration began with six batches**, or 24 link tiles for 32 cores, because the initial guess made decoding three times too
costly. The guess now has the measured proportions.

| Guess that gained nothing | Measurement |
|---|---|
| Warm the nodes during the search | They start with the cluster. Sixteen batches on new nodes took 81.8 CPU seconds, and the next sixteen 76.8. Warming could save 0.15 s of 32 cores, and was not built. |
| `SCHED_BATCH`, also with slices of 20 ms | 35 to 41 CPU seconds, against 36 to 39, in three alternations on 8 cores. |

## Many machines

`python -m benchmarks.throughput.simulated_sweep --machines 27 29 30 31 32 33 35 37`, in seconds of the whole cluster:

| Policy | Total | Shots | Plans | Copies | Idle |
|---|--:|--:|--:|--:|--:|
| Unchanged (three times Little's count) | 211.9 | 193.9 | 6.3 | 2.7 | 9.0 |
| Twice that count | 212.1 | 193.9 | 6.3 | 2.6 | 9.4 |
| Smaller groups at a family's end | 211.9 | 194.1 | 6.3 | 2.6 | 8.9 |
| An idle machine's choice counts leased batches too | 211.3 | 193.8 | 6.3 | 2.7 | 8.6 |
| The last two (cb38429, reverted) | 211.1 | 194.0 | 6.3 | 2.7 | 8.1 |
| The same, copying a third as readily | 214.7 | 194.3 | 6.3 | 2.1 | 12.0 |

About half of the idle time is the first searches, and half the last 8 s. A copy takes about as long as the batches that are leased by
then, so scheduling has little left. The simulation has no agents and no file transfers, and gives shots 91%.

## Compiling ahead

A test's bound on a machine's compiled, unfinished configurations had gone from 4 to 8. It sampled one instant. Over 600 simulated
seconds on 8 cores, e535cc0 also peaks at 8, and then stays at 4 or 5. The present scheduler compiles only for cores that would
otherwise idle, so its count falls from 8 to 0 and starts again. Both use over 99.9% of the cores. The test now bounds the peak and the mean.

## One QPU run for several decoders

Configurations that differ only in their decoder have equal records. In a first attempt, one member's gang now sends its records to all
of their decoder tasks. The others have no link or QPU tasks, and pay equal parts of those costs. If that member ends first, they retry
alone: sharing again could make a member that has memory wait for one that has none.
At distance 11 with three decoders, QPU time for 1,000,000 shots each fell from 3.6 to 2.0 s through the client, with equal digests and
errors. It is not a third, because members whose plans came late ran some batches apart.

## Earlier figures

At 70e37eb, three hosts with 1,000 simulated workers (`benchmarks.cluster.many_workers`) committed 3,300 to 3,500 tiny batches a second.
The leader used 0.8 to 0.9 cores, and 99% of reads took under 0.9 s. With 12,000 configurations queued, the workers reached 300 batches a
second within 60 s, and commits paused for 0.9 s when 90% of them stopped.
