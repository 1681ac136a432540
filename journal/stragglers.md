# Finding stragglers

## Problem

When one QPU node is paused, all 64 nodes of its gang stop, and so do the decoders behind them. A batch's
duration says nothing either: it spans five orders of magnitude between decoders, and grows with load.

## Options

| Option | Verdict |
|---|---|
| A deadline per batch, from earlier batches | Names no culprit, and fires on every overload and every first batch. Kept only for lost frames, where all nodes answer and none works. |
| Heartbeats | A decoder inside one long call cannot send them, and a node that is 10x slower still does. |
| Follow who waits for whom | Finds a paused node, but not a slow one, and needs the engine's message graph. |
| Each node's own busy time against its CPU time | Chosen. Waiting for a peer is neither, so only the culprit looks bad. |

Frames carry their send time, so a node that is stopped while idle is charged from the moment that
work arrived. A silent node is measured from outside, by its CPU clock and scheduler state. Decoders
run an interval timer during a step, so that one that sleeps still moves its CPU clock.

## False alarms, in the order found

The machine was shared, at load averages of 10 to 190, which made it a good test.

| Symptom | Cause | Fix |
|---|---|---|
| 12 nodes blamed in one minute without a fault | One threshold (4x the median) for all lost time, at niceness 5, where one busy neighbour on a core is a 4x slowdown. Samples from outside were also spliced into the node's own series. | Run-queue time needs 8x, and more under machine load. Separate series. Niceness 3. |
| A link node `stalled` | It queued its answer while draining output, and then slept without a flush. | Flush after every poll. |
| 6 of 8 link nodes blamed when other programs took their cores | Each blamed node left the median, which lowered it. | Slow nodes stay in the median. |
| Link nodes "had work for 2.57 s, ran for 0.00 s" during a QPU node's pause | A probe was answered before the idle period that it ended was counted. | Answer after the poll. The warning now gives its evidence, which is how this was found. |

Probing all 1,000 nodes of a large gang during its 15 s link stage took 15% of a core in the agent, and
the QPU nodes used 30 s of CPU time a batch against 6.5 s on 16 nodes. QPU nodes are now probed only once
an attempt waits for them.

A slow node keeps its tasks for one more second, because most end sooner than a retry would. It returns
only after a timed busy loop: readmission by timer would cost a retry of every batch in flight each time.

## Results

`benchmarks/throughput/stragglers.py --distance 15 --seconds 20` on four cores that other programs also used:

| One node | Batches/s | p50 | p99 | Worst | Blamed after | Others blamed |
|---|---|---|---|---|---|---|
| Healthy | 2.00 | 1.54 s | 1.97 s | 1.98 s | | 0 |
| QPU node paused | 1.85 | 1.48 s | 3.86 s | 3.93 s | 1.9 s | 0 |
| QPU node 10x slower | 2.00 | 1.51 s | 1.97 s | 2.06 s | 3.8 s | 0 |
| Healthy | 2.15 | 1.36 s | 1.75 s | 1.75 s | | 0 |
| Decoder paused | 1.95 | 1.48 s | 2.71 s | 2.88 s | 1.5 s | 0 |
| Decoder 10x slower | 1.25 | 2.22 s | 4.65 s | 4.65 s | 1.7 s | 0 |

The last row overlapped another benchmark: the healthy phase after it reached only 1.45 batches/s. A slower
QPU node is blamed late because it loses little time, so it also delays little.

## Crashes

Every batch in flight uses nearly every node, so counting deaths per batch would fail the innocent ones
too. A node names its current attempt in shared memory, and only that one is blamed.

A first version gave nodes an OOM score adjustment of 900, and counted a SIGKILL as a fault if the
kernel's OOM counter had risen. When an unrelated program filled the machine, the kernel killed small
nodes again and again in its place. The adjustment is now 20, and a SIGKILL is a fault only for a node
that had used half of its memory limit.
