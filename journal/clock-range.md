# Clocks for fast and slow links together

## Problem

Clocks were int32, and the tick grew until the longest possible shot fitted. One link whose pairs take 10 s set a tick of
100 us, and the 2 us waits of another link, between other qubits, rounded to zero. As the slow link got slower, an error
rate that must stay at 0.201 went 0.201, 0.204, 0.225, 0.061, 0.005.

## Options

| Option | Verdict |
|---|---|
| Refuse when the tick is too coarse | Right, but it refuses ordinary mixed networks. Kept only beyond 10^17 ticks. |
| A tick for each connected part of the circuit | Not built: it fails as soon as one gate or barrier joins the parts. |
| A coarse tick wherever coherence times tolerate it | Not built: the timeline would depend on T2, and could not be [shared](shared-timelines.md). |
| **int64 clocks where int32 would round a duration by over 0.1% of the shortest** | Chosen. The same kernel is compiled for another type, on first use. |

The five rates are now 0.2008, 0.2004, 0.2013, 0.2005 and 0.2000, with a standard error of 0.0004.

Two more errors of the same kind appeared on the way. A wait was a float32 interval plus a float32 offset, which cancel
after a long delay; whole ticks are now added first. Sums of fine ticks over 10^9 shots would exceed the 64 bits of a ledger
entry, so statistics add up in a coarser `sum_unit_s`. They are rounded tile by tile, so that slicing changes nothing.

## Cost

The reference circuit on 40 QPUs at a success probability of 1e-4 needs int64. Before, it rounded a protocol time of 0.7 ms to 1 ms.
Link CPU time in us a shot, the best of five in each run, on a busy Zen 5 machine:

| Registers | Runs |
|---|---|
| int32 with the coarse tick | 65, 82, 66 |
| int64 | 193 |
| **int32 in a moving window over int64 bases**, as int16 already was over int32 | 73, 80, 71 |

## Repeaters with one attempt

With `max_parallel_attempts = 1`, each hop attempted at half rate, even after the other had its pair: 61 ms for two hops of 20 ms.
A hop now waits until its neighbours have finished, which gives 41.9 ms. Alternating until the first success has the same
distribution for two equal hops, but would need an event loop over attempts.
