# The CPU time of an estimate

## Problem

Estimates were about half of the reference sweep's CPU time. The target was a third of release 0.4's, with the same sampler and interval.
**It was missed: the gain is 1.4 to 1.8 times.** These are CPU seconds and runs of `reference --indices`, once each, with each version's own plans.

| Index | 51 | 144 | 164 | 268 | 275 | 12 | 86 | 199 | 255 |
|---|---|---|---|---|---|---|---|---|---|
| Release 0.4 | 248, 22 | 146, 12 | 211, 23 | 231, 16 | 157, 21 | 162, 21 | 179, 12 | 348, 27 | 105, 12 |
| Before the shorter runs | 142, 22 | 106, 12 | 91, 17 | 168, 16 | 42, 17 | | | | |
| With them, and a later planner | 92, 13 | 167, 24 | 71, 13 | 307, 40 | | 164, 40 | 130, 17 | 147, 16 | 123, 16 |

The first five of the first two rows ran at the same time, and give 1.8. The last row gives 1.4. It ran at a load of 70 to 105, and 0.4's last four at 25 to 50.
The number of runs varies too much to show whether shorter runs gain anything, and they may lose.

Three profiled reference estimates spent 28 to 79% of a run in the levels, 15 to 63% in the start, and 0.8 s on planted paths. The pilot took 6 to 18 s.
All times are from one AMD EPYC virtual machine at a load of 25 to 105 on 32 cores, and vary by a third.

## The bound

With lognormal runs of relative variance v, the stopping rule needs these numbers of runs (1,500 simulated estimates each). A fixed sample would need 56 v.

| v | 0.08 | 0.12 | 0.17 | 0.22 | 0.3 | 0.4 |
|---|---|---|---|---|---|---|
| Mean runs / v | 153 | 111 | 92 | 84 | 81 | 81 |
| Coverage | 98% | 97% | 98% | 97% | 97% | 97% |

Let a sweep cost c and measure the exponent with the variance V, including its correlation with later sweeps. Descending by L in the logarithm of the scale
then takes 81 V c L² at best. Two reference plans have V = 42 and 57, c = 5.5 and 18 ms, and L = 1.24 and 0.58, which gives 28 s each. The start
costs 81 x 1.5 x 0.5 ms / 1.2% = 5 s. The two add as square roots, to 57 s, before the pilot, each run's fixed 1.2 s and the noise of resampling.
A third of 0.4 is about 65 s in all. So the target needs a sweep at half of today's cost, and no option below gave that.

## Kept

| Change | Its own gain |
|---|---|
| Draw a shot in passes with prefetches, and its size from products instead of logarithms | 0.38 to 0.075 ms a shot, and its syndrome 0.11 to 0.035 ms |
| Covers in arrays instead of linked lists, a cache four times as large, and only candidates whose maximal radii overlap | A sweep 27 to 22 ms, and 6.5 to 6.4 ms with fewer faults. The bits are equal. |
| List the covered nodes first, and prefetch the next moves | Not measured alone. These loads were 44% of `extend_ball`. |
| Two hops instead of four | See below |
| Sum planted paths eight lengths at a time, and only where a path can have that length | 0.62 to 0.44 s a run |
| The search for late pairs skips unused probes, and keeps only raised rows | 9.3 to 3.2 s |
| Read a kernel's return types only after it compiles | 0.3 ms for each call that returns a named tuple |
| Measure the exponent on about 30 failing shots instead of 8, and start half a level higher | By calculation 10 to 20%. One pilot had found 15 instead of 27, so its runs had 9 particles and started at a rate of 0.4%. |
| Runs of at most a predicted 14 s instead of 20 s | By the table above, up to 25% where 12 runs were more than enough |

Hops, at a constant scale with 24 shots and 100 or 200 sweeps each. V is uncertain by about 12%.

| Hops | 0 | 1 | 2 | 4 | 10 | 24 |
|---|---|---|---|---|---|---|
| 1,500 faults: ms a sweep, V | 16.4, 85 | 16.6, 70 | **17.7, 57** | 20.6, 61 | 25.0, 60 | |
| 900 faults | 4.0, 49 | 4.2, 45 | **4.6, 42** | 6.0, 38 | 7.3, 39 | 11.2, 35 |

I expected more hops to remove the slow part of V. They do not: it decays over about five sweeps with any number of them.

## Tried, or rejected by calculation

Accepted additions and removals take 70% of a sweep. About 13% of them fall into the large blossom around the failing chain. Each shrinks it by about an edge and
grows it back: 580 trees of about 200 members in a sweep.

| Option | Outcome |
|---|---|
| Eleven other pass limits and restart intervals | 0.97 to 1.14 |
| Resample only when the weights have spread | 5 to 80% more variance in a Gaussian model with the measured correlations |
| Resample by predicted later weights | No gain in that model for one plan. It gained 1.5x for the other, where the model has five times the real variance. Not built. |
| Half or twice as many levels | Equal cost in the model of the first plan |
| Defer a removal whose edge is matched, which cannot repair the shot | Removals are 30% of a sweep, and deferred ones raise the density that makes additions slow. Not built. |
| Test several moves at once | 9% of the moves in the large blossom are undone, so blocks of four would save nothing. |
| Whole shots at the highest levels | About equal by calculation, even with the faster matcher |
| Exclude most waits from the search for late pairs | Waits are 20 to 80% of the intensity of half of all faults under gate teleportation, so no cheap bound excludes them. |
| A smaller allowance for skewed runs | It is 1.45 times the cost, but [coverage needs it](bugs/estimates/estimate-coverage.md). |

## A bicycle code's estimate had no run after 554 s

The code has no planted paths, so the search for chains had no rate, and took 1e-69 as negligible. It decoded prefixes of up to 30 faults: 70 s for half of a budget of 1 s.
It now takes splitting's rate. Then the walks from the listed chains ran for minutes, because planted shots in the main failure mode hardly ever return.

| Option | Outcome |
|---|---|
| Raise the chains' limit only while the pilot predicts at most 48 steps | The limit hardly changed, since the pilot lacks the rare shots with low weights. |
| Raise it only for hidden chains | These count as hidden whenever the pilot's rate is low. |
| **End a walk after a predicted 40 s** | Kept. Its second half is reported, as after 1,024 steps, so a mode that it leaves out is a conflict. |

The pilot now takes about 150 s, and a run 60 s. A plan whose smallest run is predicted at over 60 s is refused within 3 s, as the sweep's other plan is.

**A test that passed by luck.** With new bits, hidden chains beyond the search's budget were not refused. Release 0.4 does the same with 2 of 6 pilot keys: the pilot's splitting
sees the mode by chance, and its chains then seem not hidden. The median of three small populations refuses with 20 of 20 keys.

## Coverage

With new seeds after the last change, all intervals cover: 17 of `exact --seed 71001` (mean ratio 1.002), and the 9 of `hyperedges --seed 71004 --indices 1:10` (1.006).
Index 0 was stopped after 4 CPU minutes: its pilot takes 25 s and a run 16 s, and the pilot of 0.4 had not ended after 70 s.
Planted paths and chains have most of these rates, so only four of them test splitting. The suites `sampled`, `pairs` and `large` were not repeated.

## Cores

On a local cluster with 8 cores, a distance-21 estimate ran 9 runs at once, in two rounds of 18 runs in all, and ended 12 s after its pilot.
The pilot uses one core, and each machine repeats it.

## A second attempt

**The target was missed again: a reference run became about 1.2 times as fast, but four whole estimates were only 1.1 times cheaper than 0.4's.** Small codes and `matching-correlated` gained more.
Times are CPU seconds on a Xeon (Emerald Rapids) at a load of 60 to 100, and vary by a fifth. The table has means of 20 runs, once for each version.

| Reference index | Levels | Start | Moves from planted paths | Planting | Whole run |
|---|---|---|---|---|---|
| 144, before | 4.1 | 1.9 | 1.8 | 0.7 | 8.9 |
| 164, before and after | 4.0, 3.4 | 1.0, 0.8 | 3.0, 2.4 | 0.7, 0.35 | 8.9, 7.2 |
| 199, before and after | 7.4, 6.1 | 1.7, 1.5 | 1.0, 1.4 | 0.75, 0.44 | 11.1, 9.7 |

| Change | Its own gain |
|---|---|
| The trees of up to four roots grow together, without passes | A replayed sweep takes 0.90 to 0.93 of its time, and labels 55,000 members instead of 74,000. The bits are equal. |
| A ball's search prefetches the arcs of each node that it queues | Not measured alone. These loads were a quarter of the search, and the search a seventh of the kernel. |
| Path sums in one pass, up to the last length with 1% of its peak's share | A weight takes 1.2 to 1.6 ms instead of 3.0 to 3.5. |
| The moves from planted paths reuse splitting's matcher and its cached searches | Not separable from their number of steps, which varies more. |
| Kernels select and replace shots, and return plain tuples | The fault workload's runs, which are mostly such calls, take half of their time. |
| The start's batches grow with the shots that it still needs | For small codes only: one of distance 5 had made 250 batches a run. |

Whole estimates of `reference --indices 52:300:58`, as CPU seconds and runs. Both versions ran at the same time, once, each with its own plans.

| Index | 52 | 110 | 168 | 284 | Sum | 226 |
|---|---|---|---|---|---|---|
| Release 0.4 | 206, 14 | 208, 15 | 157, 12 | 284, 20 | 855, 61 | Stopped unfinished |
| Now | 267, 27 | 134, 16 | 182, 24 | 196, 39 | 778, 106 | 218, 20 |

A run takes 6.9 s instead of 13 s, but it is smaller, and more are needed. So the gain of 1.4 to 1.8 above was not reproduced, and the limit of 14 s for a run probably loses.
That was seen after the release's bits were fixed. One estimate's cost varies by a third with its seed, so a fair comparison needs dozens.

Small estimates, before and after these changes, in three simultaneous pairs: the fault workload's 12 runs took 6.7 to 7.7 s and 3.6 to 3.9 s,
those of distance 5 took 4.7 to 4.9 s and 2.5 to 2.9 s, and those of distance 9 took 11.5 to 12.5 s and 7.9 to 8.5 s. Distance 15 showed no gain in one pair.

### Limits

A replayed sweep has 2,380 moves and takes 24 million cycles. The 150 moves whose trees have over 64 members take 60% of that, the others 29%, and the first matching 11%.
Only 31 moves are undone, and only those change the weight. They take 16%, so an oracle for the others would gain 6 times. I found no exact one: a matching proves
nothing about the other logical class. What remains of the kernel has no instruction above 2%.

With every cost but the levels and the start at 0, an estimate would take another 0.6 to 0.8 of its time. The moves from planted paths are most of the rest, and they guard against hidden modes.

| Tried | Outcome |
|---|---|
| Leave a removed pair in its blossom, if it forms a triangle that no other cycle touches | 4%. Only an eighth of the expensive removals qualify. |
| Match a new vertex to a tight free neighbour without a tree | Within noise, although it halves the number of trees |
| Prefetch the rows of the path sums | None |
| Levels whose width follows their cost, which differs tenfold | By calculation 5 to 7%, because the expensive levels also have more variance. Not built. |
| Larger runs, to spread their fixed cost | Equal by calculation: 12 runs are then more than enough. |

`experiments/matcher/incremental_variants.patch` has the first two, for 2994ad41.

### Whole shots

A level had 8 moves and 4 thinnings for each particle. The table has the variance of a run's logarithm times its decodes, in thousands, for `matching-correlated` at distance 19,
3 rounds and a rate of 2.5e-10. Each cell has 54 to 137 runs, so it is uncertain by about 15%.

| Thinnings | 4 moves | 8 | 16 | 32 |
|---|---|---|---|---|
| 2 | | 14.0 | | |
| 4 | 8.1 | 9.7 | 9.9 | |
| 8 | | 7.1 | **5.5, 5.7** | |
| 16 | | | 5.2 | 6.8 |

Other shares of hops gained nothing clear. The levels' variances multiply, so a run with a predicted variance above 0.5 may now take up to the limit of 60 s.
Reference index 24 with that decoder has the rate 7e-13. Its 32 runs had a relative variance of 0.76 and took 25 s each, which extrapolates to **0.5 core-hours**, with the pilot's 170 s.
An earlier plan on 40 QPUs at that fidelity had a variance of 2.3, and 1.5 core-hours. The pilot still decodes each of a million single faults.

**A needless stratum.** At index 152, a late pair raised 99 faults of the other basis. They are on no planted path, so no bound dismissed them. Their stratum had a probability of 3e-4,
and took 170 s of the pilot's 337 s and about 24 s of a run's 40 s. Such a fault now counts as each Y error that contains it, which raises the path bounds by 1.3% there.

### Coverage

With new seeds, all 34 intervals of `exact --seed 81001 --indices 0:34` cover (mean ratio 1.001), and all 8 of `hyperedges --seed 81004 --indices 1:10` (1.001).
Index 2 has no reference: the enumeration decodes syndromes that a toric code cannot have. `hidden --seed 81002` gives 1.23 and 0.93 of the sums for distances 11 and 15 beside 25.

At index 199, 20 runs gave 6.9e-11 before and 3.8e-11 after, which looked like a bias. Further runs gave 5.2e-11 (21) and 4.5e-11 (25). With the old batches, splitting's bits
are equal, and both sizes of batch give the same start rate within 1.3%. So it was chance, and a sample of 20 had understated a variance of about 0.35.
