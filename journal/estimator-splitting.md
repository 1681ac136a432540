# Estimating rates below the sampling floor

## Problem

Half of the reference sweep shows no error in 1,000,000 shots. A prototype of splitting over the noise
scale reached 1e-9 in 90 to 330 core-seconds and 1e-13 in 770 to 1,400, with mean waits. The targets were
100 and 400. *Cost* below is the CPU time for a 95% interval of factor 1.3, projected as 56 x a run's relative
variance x its time. Machines were shared, and a cost from 20 runs is uncertain by a third.

## The fault model

The decoder's error model could not be reused. It treats exclusive cases as independent, and it comes from
libm. The estimator's own model factors a channel where that is exact, and otherwise keeps it as a site
in which the first fault that occurs acts. The first version took `ELSE_CORRELATED_ERROR` chains from the
decoder's site list, which splits them; a comparison with Stim's samples is now a test.

## Moving one fault at a time

The prototype changes 9% of a shot's faults and decodes it again, for about 1 ms. The alternative keeps the
matching's radii and blossoms between changes (`decoding/matching/incremental.py`), and needs no ratio of two
probabilities: each undone removal or addition multiplies the shot's weight by a known factor.

- **Candidates.** The matcher's tables cannot tell a new defect which large radii cover it. Balls that register
  on their nodes can, and need no tables.
- **Ties** would be broken by history, which breaks detailed balance. Between 0 and 19% of failing shots at
  distance 31 change their outcome with the tie-break, and half of them in an even repetition code. Each run therefore
  perturbs the weights. At the end, the real decoder must fail too, and the shot is weighted by the number of new
  perturbations until one fails it. Parity in the weights would serve one observable only.
- **Exactness.** Versions with other pass limits and restart intervals gave the same runs bit for bit.

| Change | Time a run, distance 31 |
|---|---|
| First version (290441b): 8 to 15 us a move | 1 |
| Cache each ball's fringe, and unlink removed vertices | 0.65 |
| Drop a removed vertex's candidates (1186a65) | 0.93 of the previous |
| Suspend a tree before it labels a large blossom (1d3775e) | 0.93 |
| Twelve settings of pass limits and restart intervals | 0.97 to 1.19 |
| Filter and prefetch the covered nodes, with a cache four times as large | 0.99; not kept |

I expected 0.5 us for most moves and got it: 87% take under 3 us, and 12% of the time. The rest touch the large
blossoms around the failing chain, at 10 to 800 us. A sweep (each fault replaced once) costs 11 ms at scale 1.1 and 21 ms at 1.6,
and several times that near the threshold.

| Cost | Distance 21, 1e-7 | Distance 31, 6e-7 | Distance 31, 1.5e-9 |
|---|---|---|---|
| Whole shots | 24 | 92 to 337 | 308, 651 |
| Single faults | 15 to 22 | 72 to 106 | Median 190 of 14, from 61 to 406 |
| Single faults, 0.4 or 0.5 sweeps a level | 34, 36 | | |

So incremental decoding gains about 2x, not the 5x that I guessed. Hop rates from 0.5 to 3 cost alike.

## Why 100 core-seconds was missed

`experiments/estimator_variance.py` measures the variance of the rate's exponent (19) over one sweep: 32. That is the counting
noise of the undone moves. Over 64 sweeps it is 73 to 122, because the chain's length and position change slowly. Six times the hops
bring that to 60, at twice the time. Variance x sweep time x 56 is then about 100 s before the start, the
planted paths, the waits and the allowance for few, skewed runs.

| Tried | Result |
|---|---|
| Raise unlikely faults more (intensity to a power) | Variance 66 to 128 instead of 72 to 115 |
| Bridge from planted paths instead of descending | Projected 180 to 220 s, before the failing shots are found |
| Runs of 8 particles | Relative variance about 0.7: 48 and 61 runs, 318 and 396 s |
| One particle for each level, and a start one level lower (105962f) | Kept for its lower skew. I predicted 220 s, and measured 288 to 702 s on other machines |

Not tried: moving faults more often near the chain. The window must be a function of the shot, and the far moves are only a quarter
of the time.

## Systematic sweeps

The target for the reference sweep was 15 core-hours instead of 25. Random removals test some faults twice and others never, and
nearly all hops move faults that do not matter. A sweep now removes each fault exactly once, and only a fault that cannot be removed hops.
The table has about 96 shots at distance 31 and 2e-10, from scale 2.4 to 1 without resampling. Variances are uncertain by a fifth.

| Levels x sweeps, hops | Seconds a shot | Variance of the log weight | Product |
|---|---|---|---|
| Random, 14 x 2 | 1.26 | 2.3 | 2.95 |
| Systematic, 14 x 2, 4 | 0.73 | 2.5 | 1.79 |
| 14 x 1, 0 | 0.32 | 6.7 | 2.13 |
| **14 x 1, 4** | 0.40 | 3.2 | 1.27 |
| 14 x 1, 12 | 0.44 | 4.4 | 1.90 |
| 7 x 1, 4 | 0.18 | 8.6 | 1.53 |

| Other change | Its own gain |
|---|---|
| Screen the start with the real decoder, and retest one in 8 of the other shots | The start takes 2.3 s instead of 6.9 s (one run each). |
| Start further runs in proportion to the interval's excess, not its square | In a simulation with log-normal runs, 1% are surplus instead of 8 to 12%. |
| Listed chains | They cost 1.4 s of the pilot. |

Eight reference configurations took 1,343 core-seconds, against 2,208 at e535cc0, once each and with each version's own plans. The six that need an
estimate gained 1.59x. That extrapolates to 15.7 core-hours, or 14.3 without the surplus runs. A ladder through the fidelities was not built: their plans
differ, and one configuration's runs would depend on the others.

## Waits

A pool of sampled timelines is not enough. If a whole code waits for one pair, failures at distance 25 come from
waits of 13 times the mean, with probability 2e-6. Each failing shot keeps its exponential draws, and
Metropolis steps on the largest ones reach such waits without decoding. Planted shots use the pool alone. While
they counted for up to 2,000 times the mean, two estimates for three repeater hops averaged 0.85 of the exact rate. With a
limit of 32 to 128 times, eight averaged 1.04.

## The interval

Student's interval for the logarithm of the mean, with stopping, on log-normal runs:

| Deviation of a run's logarithm | 0.2 | 0.4 | 0.6 | 0.8 | 1.1 |
|---|---|---|---|---|---|
| Coverage, plain | | | | 89% | |
| Widened by 1.25 x relative error x relative deviation | 95% | 95% | 93% | 92% | 92% |

Stopping biases the mean by at most -3%.

## Validation

The figures in the manual at e535cc0 use seeds drawn after 9984a29. One later change (a635da1) only
plants fewer shots where the path graph is large: erasure circuits spent 10 s a run on weights and 0.6 s on decoding.

- The worst sampled case, erasures with state teleportation, had the ratio 1.44 for one estimate against 100 errors. Three estimates against 4,888 errors gave 1.09.
- The first direct sample at distance 31 was too small: 8 errors, or 3.1e-8, against an estimate of 3.7e-8. The second used worse links.
