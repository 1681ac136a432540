# The per-shot link timeline

The first sections describe engine version 1 (commit 21da57e). Version 2 follows them.

## Problem

Every shot has its own waits: about 30,000 pairs with heralding, slots, cutoff and ageing, and about
450,000 intervals in which a qubit decoheres. A microbenchmark without ageing suggested 1.2 ns a pair.

## Waiting noise

| Option | Estimate | Verdict |
|---|---|---|
| A draw for every interval and shot | 135 us a shot, whatever T2 | Kept only for groups whose mean error probability is at least 0.02. It also bounds memory when T2 is tiny. |
| One Poisson process per QPU, with a cursor per slot to find the interval | 25 ns an error | Not built: it needs birth markers, slot tables and a second path for communication qubits. |
| Integer gaps between errors | | Not built: the mean rate is e^x - 1 instead of x per tick, 13% too high at T2 = 1 ms. |
| Group equal intervals; one budget of expected errors per shot | 153,000 groups | Chosen. |

A time is an anchor (a pair's consumption or a step's end) plus a constant. Intervals with one anchor are
the same in every shot and become ordinary noise on the QPU nodes.

Pair errors hit 3 to 8% of pairs, so they travel as two packed bits and need neither a scalar path nor
a sort.

## Vectors

Numba widens 32-bit arithmetic and LLVM does not vectorise loops over many arrays that may alias, so
`kernels/simd.py` gives kernels an explicit vector type. Link time per shot, reference circuit on 48 QPUs,
one 2.5 GHz Zen 5 core of a shared machine, single runs:

| Version | T2 = 60 s | T2 = 10 s |
|---|---|---|
| One fused loop, 16 lanes | 216 us | 275 us |
| One fused loop, 64 lanes | | 260 us |
| Five short passes over scratch rows, expiry one lane at a time | 120 us | |
| The same with software prefetch of the tables | 115 us | |

The guess was 45 us. The fused loop was bound by a dependency chain of about 200 cycles. Widening it was
expected to hide that and did not: the accumulators and constants no longer fitted 32 registers, and the
spills were unaligned.

A pair that is heralded after it is needed has no age, and without prefetching that is every pair.
Skipping the expiry and ageing passes when no lane is early took the time on 64 QPUs from 91 to 76 us
without prefetching, and left it at 100 us with it (best of four, two alternations). Of the 76 us, 23 are
the idle groups, and the pairs cost 1.4 ns each.

Merging idle groups into envelopes from step to step, and thinning their hits, leaves 28,000 of 188,000
groups on 64 QPUs and 11,000 of 152,000 on 48. Best of four, old then new, alternately on a busy machine:
134/112, 134/116, 106/135, 128/115, 113/92 and 164/114 us on 64 QPUs, and 81/69, 91/72 and 83/67 us on
48. The number of events is unchanged (167.6 and 167.5 a shot).

Expired pairs are regenerated 16 lanes at a time, because expiries cluster in the requests that wait
longest. With 880 expiries a shot the best of four runs went from 166 to 138 us, on a machine too
busy to repeat that.

On 32 cores of a Zen 3 machine (AVX2, 512 KiB L2 a core) the links take 163 us a shot in one process
and 290 to 296 us in 32, while Stim's own sampler goes from 166 to 238 us. Cache misses on the
clocks were suspected, but lane groups of 128 shots, which halve them, gave only 272 to 278 us, so
the groups stayed at 256. Without AVX-512 the 64-bit multiplications of the generator are emulated
and are the largest single cost.

LLVM had unrolled each pass over its four vectors. For AVX2 the heralding pass alone was 4,500
instructions, 1,000 of them on the stack. Time relative to that code, as medians of 7 or 13 alternations
on one Zen 5 core, for a plan without prefetching, a gate plan and a state plan:

| Change | AVX-512 | AVX2 code |
|---|---|---|
| Loops stay rolled | 0.96, 0.98, 0.94 | 1.02, 1.03, 0.96 |
| Errors drawn once, after it is known whether they age; heralding in 32 lanes | 0.97, 0.85, 0.89 | 0.93, 0.90, 0.93 |
| Both | 0.95, 0.82, 0.81 | 0.99, 0.88, 0.89 |
| Both, in 16 lanes | 1.06, 1.04, 1.03 | 0.99, 1.03, 0.80 |
| Both, in 64 lanes (kept, because it needs no third width) | 0.96, 0.84, 0.83 | 1.02, 0.92, 0.91 |
| The same, repeated with the committed code | 0.92, 0.92, 0.95 | 0.95, 0.93, 0.95 |

The bits are the same in every variant.

## Swapping

The first version swapped when every hop of a route held a pair at once. A test with 30 hops and a cutoff
of three mean generation times was refused as making no progress. Swapping as soon as two neighbouring
pairs exist passes it, and stores fewer pair halves.

Purification and swapping track the error distribution instead of a sampled error. Given the outcomes so
far the two are the same process, and the distribution gives each pair's fidelity for
`min_pair_fidelity`.

These requests first ran one shot at a time, at about 160 ns a purified pair and 200 ns a swapped one,
against 2 ns for a direct pair. Drawing 64 samples at once and skipping zero ages changed nothing
measurable, so the time was in the branches.

They now run 16 shots a vector, with a mask for each branch (the scalar code is in commit 524daa7). Every
shot already had its own stream, so the bits are the same: program digests, events and statistics were
equal on 185 random plans, and 65 more were refused by both. The first attempt differed in a few
attempt counts, because Numba's `float()` leaves a float32 as it is. Nanoseconds per request and shot,
baseline plan at distance 15 on 16 QPUs, best of three on a busy machine:

| Network | Hops per request | Scalar | Vector |
|---|---|---|---|
| All to all (unchanged code) | 1 | 5.9 | 3.5 |
| Grid | 1.16 | 56 | 6.5 |
| Line | 2.5 | 292 | 24 |
| Line, cutoff 30 ms | 2.5 | 225 | 105 |
| Line of 64 QPUs, distance 21 | 4.5 | 416 | 140 |
| One purification round | 1 | 165 | 30 |
| Two rounds at fidelity 0.9 | 1 | 311 | 82 |

The first row shows the noise between the two runs. Frequent expiry gains least, because a vector
loops until its slowest shot is finished. Long routes scan every hop for every swap.

## Clock

Times are int32. The tick is the smallest power of ten at which a shot in which every draw takes its
maximum still fits, so decimal inputs are exact unless the bound forces a coarser tick. 64-bit clocks
would halve the lanes.

## Order of requests in the link program

With 1,000 QPUs the clocks of one lane group take 11 MB, and every colour of a wave swept through all of
them. Finishing a wave region by region keeps each QPU's own order, so no simulated time changes. On a
distance-99 code with 10 rounds it took the link time from 1,230 to 630-700 us a shot (best of four, two
alternations, busy machine); at 64 QPUs the difference was within the noise.

Prefetching the clocks that the next request reads, if none of the last 100 requests used them, gained
nothing at distance 101: 3,200 and 2,500 us a shot against 3,200 and 2,070 without. It was not kept.

# Version 2

## Problem

With [per-gate dependencies](scheduler.md), nearly every local gate joins two random times, and borrowing
triples the work on a pool. The first version took 150 us a shot, against 90 for waves. Times below are for
the reference circuit on 48 QPUs at T2 = 60 s, on a busy 2.1 GHz Xeon with AVX-512: the best and the median of 20 to
60 alternations.

## Blocks

Connected local operations share one clock. T2 = 20 s, depth 3:

| Rule | Steps | Seconds | Predicted errors |
|---|---|---|---|
| Every measurement at once; resets wait until the QPU can offer a slot | 155,000 | 8.60 | 1.78e-4 |
| The same without that wait | 146,000 | 8.60 | 1.81e-4 |
| **A measurement may wait together with its reset** | 84,000 | 8.67 | 1.81e-4 |
| Any measurement may wait | 73,000 | 8.69 | 2.01e-4 |

The later resets (commit 0bef5f0) removed 6% of the waiting faults but only 2% of the errors, and were dropped.

A block needs no new clock if one of its inputs already waits for the others. The first version of that rule
ignored offsets, and so added a user's delay to a wait that it overlapped. Random circuits with delays found
it, and a test now compares every measurement's time with the longest path.

## Roofline

The core runs 4.5 vector operations a nanosecond. In int32 a request takes about 400 for 64 shots and the other steps
take 4.7 million in all: 55 us. A prototype reached 56 with all data in the first-level cache and 65 without.
So only fewer operations could help.

| Prototype, without waiting errors | AVX-512 | AVX2 code |
|---|---|---|
| int32, SplitMix64, loops over any pool | 75, 104 | |
| xoshiro128+ and a shorter logarithm | 71, 102 | 134, 206 |
| That, unrolled for 4 slots at depth 2 | 68, 88 | |
| int16, loops | 46, 74 | 76, 112 |
| **int16, unrolled** | 42, 64 | 71, 109 |
| The same in 128 lanes | 42, 58 | 77, 117 |
| int16, loops, 256 lanes | 50, 67 | 98, 149 |

In int16 the floor on this core is 31 us. Padding the inputs to a fixed number gained nothing.

16 bits hold 6.5 s at a tick of 100 us, so each shot moves its own base. A clock that is read over about 5 s late is
detected, and the run repeats in int32 with the same results.

## The other changes

| Change | Gain |
|---|---|
| Fresh errors of direct pairs on the QPU nodes | No packed site is left in the reference program. |
| One envelope for 64 steps, with its sites prefetched | Waiting errors 29 us, then 10, although candidates doubled. |
| Inputs without a waiting state stay out of the envelope | 1,334 candidates a shot, then 456, for 114 errors. A reused data slot reads a clock 8 rounds old. |
| Steps of one shape next to each other | 66, 80, then 55, 63. The shape changes at 12% of steps instead of 83%. |
| Before that, steps by regions of 64 QPUs | At distance 99 on 490 QPUs: 924, 1,075, then 806, 958, which is 13 to 14 times the reference for 11.5 times the pairs. A shared EPYC core had 22 times without it. |
| Sorting and serialising tiles in kernels | Python took 35% of a distance-3 run. |
| Repeaters in 64 lanes of 32 bits, not 16 of 64 | One purification round at distance 15: 80 us, then 43. |
| Prefetching clocks | 10% slower at the reference size, so it starts at 512 KiB of registers. Loads of clocks took a quarter of the time at distance 99. |

The logarithm uses fused multiply-add. IEEE 754 defines its result, and the test on a processor without
vector extensions gives the same bits. Two register widths raise the kernel's compile time from 12 to 26 s.

## Result

`python -m benchmarks.throughput.schedule`, baseline plans, microseconds a shot: the range of six runs in three alternations on the Xeon (commit 5fb2d96).

| Case | Version 1 | Version 2 | Seconds a shot, 1 and 2 |
|---|---|---|---|
| `48` | 78.4 to 109 | 60.5 to 81.2 | 14.1, 9.51 |
| `64` | 94.5 to 126 | 63.2 to 89.4 | 15.5, 8.49 |
| `d3` | 0.0839 to 0.126 | 0.0163 to 0.0266 | 0.191, 0.166 |
| `d11` | 1.49 to 2.49 | 0.942 to 1.37 | 2.35, 1.75 |
| `grid` | 14.1 to 18.4 | 7.5 to 12.2 | 4.55, 3.58 |
| `line` | 64.8 to 79.8 | 32.4 to 52.9 | 13, 11.2 |
| `purified` | 61 to 77.6 | 25.1 to 38.2 | 7.65, 7.57 |

A shared EPYC core takes 55 to 61 us for `48`. Prefetching pairs costs 1.7 times as much. Fast or rare attempts
need int32: 114 us at a success probability of 1e-4 against 95 in version 1, and 153 against 94 with certain links.

On eight Zen 4 threads at once, with graph partitions (ranges of two to seven alternations):

| Variant | Gates, 52 QPUs | States, 52 | States, 40, with prefetching |
|---|---|---|---|
| Only positive int16 values, a window of 2 s | 66 to 75 | 87 to 101 | 192 to 291, in int32 |
| The whole range, and draws converted to ticks in blocks (commit 7ecd5dc) | 77 to 82 | 102 to 105 | 202 to 209 |
| That, always prefetching clocks | 80 to 84 | 100 to 102 | 206 to 213 |
| **The whole range, draws converted in each request, one loop for bits and logarithm** | 73 to 78 | 93 to 100 | 197 to 200 |
| That, with regions of 13 QPUs | 70 to 74 | 87 to 99 | 194 to 206 |

So the wider window costs ordinary plans up to 8% and saves slow ones a quarter. Of the first row's 72 us, requests take
49, the other steps 17 and waiting errors 6. Six rounds cost the same per round as 54, so memory is not the limit.
Depth 1 is no cheaper there (90 us), because only the default depth is unrolled.

The aim for the reference circuit was 30 us, which is this design's floor on the Xeon. Not tried: blocks that take in every
operation with slack, which might save a tenth, and 16-bit draws from tables, which AVX2 cannot look up.
