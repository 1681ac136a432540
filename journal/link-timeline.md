# The per-shot link timeline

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
`engine/simd.py` gives kernels an explicit vector type. Link time per shot, reference circuit on 48 QPUs,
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
