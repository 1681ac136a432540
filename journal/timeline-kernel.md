# The timeline kernel and the waiting errors

This follows the failed attempts in [exact-timing.md](exact-timing.md), and replaces the sampler of [shared-timelines.md](shared-timelines.md).

## Problem

A configuration that shares its timeline with no other was slower than in release 0.4, and so was every sweep of `link.success_probability`.
The aim was a timeline 1.5 times as fast, and a cheaper member. Times had to stay exact, and shots independent.

All times are CPU microseconds a shot for the reference circuit's baseline plan on 52 QPUs, unless another case is named. They are from an Ice Lake Xeon with AVX-512 and a load of 20 to 70
on 32 hyperthreads, without hardware counters. The same code took 100 to 165 us, depending on the other hyperthread, so versions alternated on one core and each ratio is a median of 5 to 101 pairs.
Release 0.5.0 and the fixes after it (1d26fab6) did not differ: 181 and 179 us, and 74.5 and 74.4 at distance 23.

## Where the time went

Editing a program, instead of the kernel, removes one cost at a time. The earlier profiles had charged the first row's cache misses to the joins and requests.

| The old kernel with | Time |
|---|---|
| The whole program | 178 |
| No waiting sites | 131 |
| Also all clocks in 16 registers | 110 |
| Also all pools in 6 | 107 |
| No sites, and joins instead of requests | 43 |

Each lane group prefetched all 8.3 MB of sites, to test 35,000 candidates for 6,800 errors. That was a quarter of the time, not 11%.

## Design

- **Steps list their waits**, as pairs of `INPUT` rows in a small buffer. A candidate reads its wait from there, so only the fifth that passes reads a site, which is prefetched one block earlier.
- **A binary join has one signed wait** for both qubits, of which only one waits. That leaves 221,000 waits for 346,000 sites.
- **One Poisson process serves all 64 lanes.** Its bound is the longest wait in any lane. Thinning is exact for every bound, so shots stay independent. A segment then costs a member one scalar subtraction.
  A shot has 541 candidates, against 550 before and 360 with a budget for each lane.
- **Stored pairs** keep a budget for each lane, since one site needs no thinning.
- **Joins and default requests have a function of their own**, `engine/steps.py`. A request works on 32 lanes with AVX-512. With 64 it had spilled vectors to an unaligned stack.
- **The pools' loops stay rolled until their size is known.** For `znver3`, LLVM had unrolled them partly while the size was unknown, and then never unrolled the remainder.

## Each change

| Change, each against the row before | Lone configuration |
|---|---|
| The new sampler, with every wait stored as a vector (`experiments/engine/wait_rows.patch`, for d21b348a, includes the next three rows) | 1.00 to 1.02 |
| The function for joins and default requests | 0.74 to 0.88 |
| Steps grouped by their counts of measured and other inputs: 10,000 changes of shape instead of 89,000 | 0.95 |
| Rolled loops in the pools' functions | 0.92 as AVX2 code for `znver3`; 0.98 to 1.01 with AVX-512 |
| Waits listed as addresses, not stored | 0.93; no change for a group of nine |
| All joins of two inputs in one loop | 1.02, within the noise |
| Prefetching the program's rows | 0.98 |

The first row was a wrong guess. Storing 221,000 vectors, and finding their maximum in a second pass, cost as much as the sites had. A stored wait makes a member cheaper by about 1 us.

## Result

Medians of 5 to 31 alternations. A range is over repeated comparisons at different loads.

| Case | Lone configuration | Each further member |
|---|---|---|
| Reference | 0.73 to 0.80 | 12.9 us, then 10.7 |
| Reference, AVX2 code for `znver3` | 0.76 | 14.3, then 11.1 |
| Distance 23 | 0.73 | 4.8, then 3.9 |
| Distance 23, AVX2 | 0.75 | 6.3, then 3.9 |
| Distance 15 at T2 = 3 s, with prefetching | 0.89 to 0.91 | 9.1, then 6.7 |
| Distance 11 | 0.93 to 0.95; 0.83 with AVX2 | 0.27, then 0.22 |
| Distance 11 with one attempt at a time; on a grid at distance 15 | 0.90; 0.95 | 0.93 and 1.01 times |
| Distance 11 with 2 or 8 communication qubits, or attempt dephasing | **0.99 to 1.05** | 0.86 to 1.05 times |
| Distance 11 without pools, or purified; distance 3 | **1.04 to 1.11** | 0.92 to 1.07 times |

A small program had its sites in the cache already, and now pays for listing its waits.

A real sweep at distance 23 with success probabilities of 0.02, 0.05 and 0.15 ran twice with each version on three shared cores. Its links took 85 and 88 us a shot in release 0.5.0, and now 67 and 65.
All nodes together took 138 and 141, and now 115 and 113, of which other changes saved 5.

Lowering the link program takes 0.23 s instead of 0.25, and the pilot 0.3 s as before.

On 12 plans with one order of steps, all statistics of the times were equal to the old kernel's. The errors by site had a chi-square of 0.95 to 1.03 per degree of freedom, or less where attempt errors kept their bits.
On two plans, the totals of 100 keys on one timeline, about 50 million errors, agreed within 0.01%.

## What failed

| Tried | Result |
|---|---|
| Removing inputs that a path of up to 12 steps provably dominates | 3,925 of 505,000 inputs, counted. About 88,000 never won in 256 shots, mostly against timers, which proves nothing. |
| Common subexpressions | 3,206 of 173,000 binary joins, counted |
| 16-bit times | Not built. They span 655 ms, and a segment's longest wait alone is about 290 ms. A pair over 300 ms occurs in a third of all lane groups. |
| Exact prefix sums and a binary search, for 110 candidates | Not built. The search's latency was estimated above the cost of five rejections, and unequal T2 needs weights that members cannot share. |
| Freeing a register at its last read | 0.98. Members with erasures or attempt dephasing could no longer share with others. |
| Other orders: regions of 2 to 13 QPUs, shapes over 32 to 4,096 steps | 0.99 to 1.05 |
| Prefetching registers, or the sums of attempts | 1.02 to 1.07; 1.02 |
| An XOR instead of a minimum in the pools' insertion | 1.00 and 1.01 |
| Dropping three of a request's operations that only other callers need | 0.98 |
| Counted loops over runs of joins, with about eight scalar instructions less | 1.00; 0.95 to 1.02 on small codes |
| Requests for every pool size in the new function | 0.93 to 1.05 |

## What stands in the way

The aim of 1.5 is missed: the gain is 1.25 to 1.37. Removing scalar instructions no longer changes the time, so the vector operations limit it.
For 16 lanes, a request has about 80 and its draw 23. A binary join has 6, half of them for the bound on the waits.
Moving every clock, pool and sum to the first-level cache took the version with stored waits to 0.76 of its time, but no order of steps came near that: each round reads all 2,400 registers.

A member's 11.7 us under a profiler were 5.7 for taking candidates, 1.4 for drawing and testing them, 2.7 for reading sites and writing events, and 2.0 for sorting.

A pool's insertion was linear in its size. With prefetching, 2,240 requests on two QPUs took 22, 48 and 412 us with 4, 64 and 1,000 communication qubits.
Release 0.5.0 took 22, 41 and 39, because it [wrongly capped](bugs/timing/comm-qubits-capped.md) the pools at 48. Without prefetching, so large a pool is dropped.
Large pools now [slide](bugs/timing/comm-qubits-capped.md#large-pools-were-slow).
