# Failure modes that raised noise hides

## Problem

Splitting starts where 1% of shots fail. A mode that needs fewer faults grows more slowly with the noise, and may
be absent there. A prototype was 300 times too low on such a case, with a tight interval.

## Planted paths

Adding half of a random logical path to a random shot is importance sampling whose density is a sum over paths,
exact on an acyclic graph. Alone it fails on long paths: at distance 31 the logarithm of a failing shot's weight has a
deviation of 5.9. So planting counts `min(1, limit / weight)` of each shot and splitting the rest. The sum is unbiased for
any limit that does not depend on the run. Planting takes 100% of a repetition code's rate, about 85% of a surface code's at distance 11,
25% at 19 and under 1% at 31.

**Lengths.** The first version (83b0bd7) mixed seven penalties per edge. Those draw only lengths on the convex
hull of the path sums. With chains of 3, 13 and 41 faults, the estimate was 0.63 of the exact rate. Path sums are now kept by length, and
every local peak is sampled (b82901d): 1.01. One sum takes 2.0 ms at distance 31, instead of 1.3.

## Modes of medium length

A distance-25 surface code (9.4e-12) beside a smaller one at lower noise, with one observable:

| Second code, and the sum of both rates | Planting and splitting | Bands always (6445c76) | Bands on disagreement (77f4260) |
|---|---|---|---|
| Distance 11: 1.9e-11 | 1.32e-11, 23 s | 1.87e-11, 39 s | 1.86e-11, 37 s |
| Distance 15: 1.9e-11 | 1.73e-11, 43 s | 1.98e-11, 57 s | 1.94e-11, 57 s |
| Distance 19: 2.4e-11 | | 2.38e-11, 215 s | Stopped after 480 s |
| Distance 19 alone | 16 runs | 92 runs | 18 runs |

Planting found the smaller code, but only its share of it. Splitting, which owned the rest, never saw it. *Bands* raise the limit 64-fold with
a population at the real noise. They are too noisy to use always, so a run reports only their difference from splitting, and
that is added if its median over the first runs is positive. If the difference is over three times the planted part, the mode
continues beyond the bands too, and the estimate is a conflict.

At distance 19 splitting sees the mode in a few runs, which are then 10 to 30 times the mean. The bands should cancel
their part of those, but were skipped because planting looked negligible beside such a run. They now also run if splitting's own
shots lie in planting's share. The final version gives 0.93, 0.83 and 0.97 of the three sums, in 99, 60 and 552 s. So
part of the distance-15 mode is probably still lost.

A later repetition gave 0.67 and 0.84 for the first two sums, and ten runs of the older code show the same skewed bands: their
median is near the 5% that switches them on. So 0.93 was partly luck. Return times have since replaced the bands; see below.

## Chains with hyperedges

The path graph has no fault with more than two detectors. Two such faults with equal syndromes gave a completed
estimate of 4e-12 for a rate of 1.04e-8.

| Option | Outcome |
|---|---|
| A path graph over whole syndromes | Not built: a fault with ten defects has too many states. |
| A second ladder that raises rare faults more | Not built: dividing shots between two ladders needs a calibration for each mode. |
| **List chains, test them with the decoder, and plant them** | Kept. The decoder's verdict ranks them, because matching splits a hyperedge into edges and can fail on far less than half of a chain. |

**The search** is in `error_model`, and shared with the planner and `plan --distance`. Windows of the nearest detectors gave the bicycle codes of
distance 6 and 12 bounds of 7 and 24. Additional windows of consecutive detectors gave 6 and 11.

**Unlisted chains.** A list holds a fifth of the rate of a hidden distance-5 transversal CNOT (reference 1.3e-11).

| Way to the rest | Estimate |
|---|---|
| Raise the weight limit in steps of 4 (335ab74) | 2.8e-12 in four runs. A shot's weight jumps by 1 / p when it leaves the list, so only three steps can move the population. |
| Count each shot's steps until it returns to the list (e6097b6) | 1.6e-11, within a factor of 1.3 |

Returns take up to hundreds of steps. If over 15% of the rate comes from the second half of the 1,024 allowed, the estimate is a conflict.

**Wrong guesses.** I let splitting keep every mode that the pilot's splitting saw. It sees some modes in only half of its runs, which then
spread by a factor of 13. Such a mode is now recognized by its low share at the start, and three runs spread by 1.3. Intervals of 1.5% also missed
a strict lower bound by 3%. So a difference that 10 of 12 runs report now counts however small it is, and chains give a run a deviation of at least 15% of their share.

## Three intervals that missed

| Case | Old reference | Checked reference | Before | After (3010569) |
|---|---|---|---|---|
| Colour code with a burst (`chains --seed 5106`, index 12) | 4.54e-15 | 4.69e-15, all pairs decoded | 2.95e-15 | 5.05e-15, factor 1.12 |
| Hidden colour code (index 28) | 1.20e-12 | 1.07e-12, all pairs decoded | 0.82e-12, 72 runs | 1.14e-12, factor 1.18, 12 runs |
| Distance 11 beside 25 | 2.02e-11 | 1.8e-11: 8.9e-12 from 15 estimates, plus 9.4e-12 from two | 1.35e-11 | 1.80e-11, factor 1.29 |

**The list of chains** lacked most failing pairs, and the moves and splitting reached those in few runs. The last column is the share of index 28's
rate whose weight exceeds 100 times the first limit. The changes are cumulative.

| Change | Reason | Unlisted |
|---|---|---|
| None | | About 70% |
| Also test each chain in reverse | The likelier half of an even chain is the one that the decoder corrects. | 56% |
| Also test each group's fault with the fewest bits | A correlated decoder corrects Y where it fails X. | 17% |
| Sample pairs that are not adjacent | They need no search, so they also measure what it lacks. | 9% |

**Return times replace the bands.** Distance 11 beside 25, up to 4,096 times the weight limit:

| Method | Relative variance of a run | Seconds |
|---|---|---|
| Bands, with six settings of the moves | 0.6 (a third too low) to 5.2 | 1.0 to 1.6 |
| Return times, 8 or 24 moves of whole shots a step | 0.69, 0.34 | 0.41, 0.96 |
| **Return times, one sweep of single faults a step** | 0.13 and 0.26 | 0.35 and 0.30 |

The bands also ended at 64 times the limit, which left out 18% of the hidden code. A run now reports its difference from splitting at four limits, up to 64 to the fourth power.

**The interval.** The median and the 10-of-12 rule ignored a difference that they could not prove. Now Student's bound on the difference chooses the limit,
and the next limit's interval is included. I rejected always using the moves, because they lose the modes that only splitting reaches.

**Two more faults.** The chains' difference was -0.8 of the rate in one case, and would have cancelled that of the paths, so they are judged separately.
A chain limit of 0.5 took a share of unrelated failures: 120 runs gave 0.977 +- 0.007 of an exact rate. The limit now rises to at most 1/64.

**Cost.** In four reference configurations, the moves took 28 of 816 core-seconds, all in one of them, and the new interval added no run.
Six configurations took 1,308 core-seconds against 884 before, once each. Three of them needed twice the runs. In each,
splitting's own spread was the cause. At least one other has a different rate since, so the comparison is loose. Outliers of splitting
remain expensive: one run of distance 15 beside 25 was 70 times the rate, and that estimate was unfinished after 475 core-seconds.

**References that were wrong.**

- Suite `pairs` first showed ratios of 1.34, 3.2 and 94. Beside a colour code, `bp-ensemble` fails a repetition code of distance 21 on six flips, at 4e-11 instead of 3e-17.
  The estimates had found that. I added it to the reference afterwards.
- In `chains --seed 5224`, indices 10, 13 and 16 had the ratios 1.24, 0.51 and 1.38. Sampling one of the first case's 11 equal bursts with the real background gave 1.00.
  Sampling the others 28 and 7 times as long gave 0.80 +- 7% and 1.03 +- 6%. The bicycle code's interval only just covers its reference.

**Figures from before these changes.**

| Arguments | Result |
|---|---|
| `exact --seed 5104 --indices 0:68` | Mean ratio 1.000, and 97% cover |
| `hyperedges --seed 5107 --indices 0:54` | Mean ratio 1.000. All 51 intervals cover, with 2 conflicts and 1 unfinished. |
| `chains --seed 5106 --indices 0:32 --seconds 10` | Of 24 references within 10%, 23 ratios are 0.90 to 1.27, and one is 0.65. |
| `sampled --seed 5101 --indices 1:60:5 --seconds 20` | All with errors agree. |
| `reference --indices 7:300:37` | 70, 126, 195, 168, 54, 101, 338 and 291 core-seconds |

## Not built

- Raising each fault by how far it carries a path would boost all modes alike. One irrelevant long jump would then dominate the start and hide the main mode.
- The analytic prediction is a weak check. It was 23,000 times the exact rate for a distance-5 code at 7e-15, so only an estimate below a hundredth of its
  square is a conflict.
