# Judging the planner

**Problem.** The earlier benchmark drew one basis of a few graphlike codes and compared with five fixed
plans. It could not show a plan that trades X against Z, nor a restricted search that beats `auto`.

The new one sums both bases, draws seven families, and compares with 16 other options. It was written
apart from the planner. Seed 2 was used for diagnosis and seed 3 only afterwards.

| Planner | Seed | Cases lost | Best other rate over the default's |
|---|---|---|---|
| First rebuilt version (c639ecb) | 2 | 24 of 62 | 0.71 |
| With listed logical errors for hypergraphs (cbbdd28) | 2 | 17 of 63 | 0.75 |
| With sampled finalists (183afed) | 3 | 11 of 60 | 0.83 |

Printing the planner's objective beside each measured rate separated two causes. Where the winner also
had the lower objective, the search had lost it, mostly on rings, lines and grids. Where it had the
higher one, the objective was wrong: one weight for compound faults was too high for bicycle and Floquet
codes and too low for colour codes. The second version lost two bicycle cases by 16 times. In the last
run every winner is a restricted search or a rerun.

**Mistakes in the measurement.** A time limit that included kernel compilation left the first cases with
64 shots, so that they could not be lost; the slowest batch no longer counts. A `PYTHONPATH` inherited by
the earlier release's command made it run the new code, and its rate came out 15 times too low. Comparing
with its recorded rate showed that.
