# The time of a reference plan

Figures are single runs on a machine under a load of 20 to 55. An objective is the geometric mean over 14 reference searches on 40 to 66 QPUs, and is good to about 3%.

## Where it went

| Stage | CPU s | Wall s on 8 threads |
|---|---|---|
| Parsing and the planning circuit | 0.5 | 0.55 |
| Mt-KaHyPar, annealing its cuts, and the fault model | 2.8 | 0.8 |
| Starting candidates, with the first trial | 1.8 | 0.95 |
| Four rungs of annealing, a third of it walk sums | 6.2 | 2.3 |
| Four more trials | 2.2 | 1.15 |
| The whole circuit's policy and pilot | 2.9 | 2.6 |
| Programs, decoder model and summary | 3.5 | 1.5 |

Choosing policies was 5.3 of the 21 CPU s. Each choice simulates two orders and samples about five schedules, mostly to reject them.

## Kept

| Change | Its own gain |
|---|---|
| The stored plan names the order, postponement and ancilla timers that won | A rebuild takes 3.35 CPU s instead of 5.4 |
| A large circuit's later trials of gate teleportation inherit them from the best trial | 0.42 s a trial instead of 0.53 |
| Prices are updated after 2 units of work for each of theirs, not 4 | Objective 7.72e-8 instead of 8.02e-8, at about 0.5 s more |
| Then 120 million units of work, not 140 | 7.78e-8 in 12.6 s, against 8.02e-8 in 13.6 s before all four changes |

The whole circuit inherits nothing. A plan file would have to state the variant, and the postponement concerns the preparation, which the planning circuit lacks.

## Tried without a gain

The first four rows compare with 8.02e-8, and the others with 7.72e-8. Their code was not kept.

| Change | Objective |
|---|---|
| No Mt-KaHyPar cuts, for 3.2 s less | 8.58e-8. Even `contiguous` often wins then, so annealing erases most of a start |
| One survivor with all the work of a rung, in 40 stages or in its usual number | 7.99e-8, 7.79e-8. It would need a parallel annealer to cost no wall time |
| The same with half the work, for 3.6 s less | 9.13e-8 |
| Half the stages | 9.19e-8 |
| A move is dropped unevaluated if its new remote gates exceed the threshold at 0, 0.15 or 0.4 pairs each | 7.61e-8, 8.70e-8, 9.57e-8 |
| A quarter of the mean price on every edge, or 0.15 pairs on every pair | 8.39e-8, 7.84e-8 |
| Ancillas wait a fifth as long in the estimate, as they do under timers | 7.81e-8 |
| All waits 0.6 or 2 times as long | 9.50e-8, 1.64e-7 |

**Wrong guesses.** Stale prices seemed harmless, so fewer walk sums seemed free. Moves that cut two more gates seemed futile, but up to 30% of them are accepted.
The estimate is 4 to 6 times below the pilot, which suggested that it misjudges one logical class. Both classes have the same factor within 1.5.

## Against release 0.4

CPU seconds with both versions running at once on overloaded cores. A third run of the new version timed out.

| Task | 0.4 | Now | Target |
|---|---|---|---|
| A new reference plan with its outputs | 24.9, 24.8, 25.4 | 22.0, 22.0 | **Missed**: half |
| Its programs from the stored plan, verified | 3.3, 3.2, 3.2 | 3.7, 3.8 | **Missed**: half |
| A raced plan at distance 7 and fidelity 0.84 | 1.7, 1.4, 1.6 | 4.2, 4.0 | |

## What remains

A proposal takes about 2.3 us, for 35 entries that are evaluated before and after it. Keeping each net's charges would save up to half of them.
Walk sums now take as long as the proposals. The whole circuit's policy is a chain of an order simulation and four sampled schedules, of which threads
overlap only alternatives. Periodic rounds are still not used there, and a raced distance-7 plan still spends 45% of its time in the race's decoder.
