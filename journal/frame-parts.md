# Frames as a local part and a correction part

This design is part of engine version 8. It replaces those of [frame-dataflow.md](frame-dataflow.md) and [frame-noise.md](frame-noise.md).
It was built on version 0.3, in commit 07e0bb3, and all figures before [the port](#the-port-to-engine-8) are from there.

## Problem

QPU nodes took 43 to 57 us of a reference shot, although their kernels took 18 in one process. `perf record -e cpu-clock` on a pool
of 52 QPU, 8 link and 8 decoder nodes divided that time as follows. The plans are for X memory at fidelity 0.97.

| us a shot, at 70e37eb | Default plan | Graph cut with state teleportation |
|---|---|---|
| Kernels | 22 | 31 |
| Operating system, mostly zeroing and copying socket buffers | 11 | 17 |
| Python and NumPy | 9 | 29 |
| Copies in the process, and the digest | 4 | 6 |
| Total | 46 | 83 |
| System time in the first six batches, with their page faults | 26 | 25 |

The frames kept 97,000 rows between phases, which is 1 MB for each QPU and tile. A site's X and Z flips could be in different
phases, so all events were stored by site, and looked up again by 1.75 million flips.

All figures here are from a shared 32-vCPU Ice Lake Xeon at a load of 40 to 130, where separate runs differ by 30%. To compare
kernels, the variants ran at the same time on one core, so that they had the same neighbours. Those ratios repeat within about 3%.

## Design

Gates are linear, so a frame is the XOR of a part with all local noise and a part with the received corrections.

- Phase 0 takes the local part through the whole circuit in order. It needs 80 rows a QPU, which fit the first-level cache.
- All rows of a site are alive together, so an event goes straight into them. Nothing is stored by site. A flip waits until its
  row is read, and an XOR into the row is no read. Blocks grew from 64 to 4,096 sites, and a vector prefix sum places their events.
- Link nodes send events in the same format, and the kernel reads them where they arrived.
- Later phases only XOR corrections, and add the result to the outgoing messages and the records. A message still leaves only
  when it is complete, so it holds the protocol's measurement results, unlike the superposition that frame-dataflow.md rejected.
- The records' part is computed again in the last phase. All QPUs together then keep 2,200 rows instead of 97,000.
- Both ends of a pair now draw in the circuit's order, so they can share a sequential SFC64 generator. It needs no 64-bit
  multiplication, which AVX2 lacks.
- A message joins the next one between its QPUs if that arrives before the first is read.

One part for each phase was not built. A correction stays on a data qubit, so the work would grow with the square of the rounds.

## Each change by itself

| Change | Before | After |
|---|---|---|
| The new program, kernels in one process, AVX-512 | 21.0, 28.8, 28.0 us | 11.3, 14.7, 14.3 |
| The same as AVX2 code | 20.3, 31.7, 34.0 | 11.3, 17.8, 17.4 |
| The same at distance 11; with noise 0.01; on a grid at distance 15 | 0.7; 1.4; 3.1 | 0.4; 0.8; 1.8 |
| The same at distance 99 with 20 rounds, on 500 QPUs | 80 | 42 |
| [Payloads in shared memory](node-transport.md#shared-memory), system time of QPU nodes | 11.1 | 2.3 |
| Joined messages: default, gate and two state plans | 544, 403, 2,509, 1,381 messages | 462, 336, 2,283, 1,208 |
| Five admitted batches instead of two, state plan in groups of five | 45.6 us, 0.107 context switches | 40.1, 0.061 |
| The same for the default plan | 26.2, 0.032 | 27.8, 0.027 |
| Lowering, CPU time on one thread | 1.1 to 1.6 s | 0.6 to 1.4 s |

Lowering also ran its stages and its QPUs on several threads there.

These did not help:

| Variant | Result |
|---|---|
| Non-temporal stores for messages and records | 1 to 2% faster, which does not pay for the fences that they need |
| Prefetching one row ahead instead of two, or to the second-level cache | Equal. Without prefetching, 14% slower. |
| Sending each correction as late as it may (`experiments/engine/late_transfers.patch`, against commit 07e0bb3) | 469, 2,335 and 1,567 messages for 544, 2,509 and 1,381 |
| `SCHED_BATCH` for QPU nodes, or for all nodes | 44.5 and 44.8 us against 46.4 on the state plan, and no gain on the default |
| Running steps for 25 ms instead of 1 ms before a write | 47.3 against 45.6 us, or 38.3 against 40.1 with five batches. It would delay urgent batches. |

## Result

`python -m benchmarks.throughput.sweeps NAME --max-shots 196608` gave these times for the QPU nodes, first batches included:

| Name | 70e37eb | This design |
|---|---|---|
| `fidelities`, two runs | 46, 54 us | 28, 27 |
| `seeds` | 56 | 30 |

With 13 QPUs on each of four nodes, as on a machine of two cores, a warm pool went from 35 to 18 us.

Of 26 us on warm nodes, kernels take 14, Python 8, the system 2 and the digest 1. Within the kernels, applying events is 29%, rows of
messages and records 23%, random rows 13%, XOR 10%, dispatch 8% and drawing events 7%. A `NOISE` instruction has only five events
on average. Reordering the protocols to join them might save 1.5 us, and was not tried.

The Python profile is flat, and its time follows the wake-ups, at about 200 us each. A qubit that is teleported in every round
makes its QPUs wake once or twice a round, so state plans still take about 40 us.

## Distribution

With `success_probability = 1` an export is exact. A distance-15 memory with 80 rounds on 10 QPUs ran 98,304 shots in the engine and
in Stim. The table compares the counts of its 17,920 detectors, and of 53,500 pairs of neighbouring detectors in three sets.

| Plan | Variance of z, detectors | Pairs | Largest z | Ratio of all detection events |
|---|---|---|---|---|
| Gates with full packing, fidelity 0.97 | 1.015 | 1.004 to 1.008 | 4.4 | 0.9999 |
| States, 0.99 | 1.023 | 1.010 to 1.014 | 4.2 | 0.9998 |
| Both, 0.95 | 0.992 | 0.992 to 1.002 | 4.2 | 1.0000 |

The sweeps above had 154 and 178 logical errors, against 153 and 157 at 70e37eb.

## The port to engine 8

A replay now runs a batch in ranges of tiles, which sequential generators could have prevented. They do not: each tile seeds its own
from its index in the batch. A test compares ranges that run alone with the whole batch. The threads of lowering and the five admitted
batches were not ported.

These are CPU microseconds a shot for the baseline plan of X memory at distance 31, on 64 QPUs at fidelity 0.95. The versions alternated
on one core of a busy Zen 3 machine (AVX2, load 24 to 48 on 32 vCPUs). The pool ran six warm batches of 16,384 shots, two at a time, with no decoder.

| Measurement | Before | After |
|---|---|---|
| Frames of one tile in one process | 19.3, 20.4, 22.2 | 14.7, 14.8, 11.6 |
| 64 QPU nodes | 45.9, 30.1, 32.0 | 26.1, 22.8, 25.1 |
| Links in one process, whose events now have 32 bits instead of 16 | 199, 201, 214 | 203, 232, 186 |

The noise of the last row would hide a cost of several microseconds. The pool counted 497,364,207 detection events before, and 497,300,823 after.
