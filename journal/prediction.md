# A predicted error rate

The planner's objective still uses this fit. The published figure has [a later one](bugs/estimates/prediction-of-wide-codes.md).

## Problem

`plan`, and the verdict on cuts without errors, ranked by the expected number of faults. At distance 11 that
put first a cut with 163 times the errors of the fourth: shared copies make fewer faults, but worse ones.

## The sum that ranks is no rate

The starting point was a sum over non-backtracking walks with edge weights `1.29 (p (1 - p))^0.6`. It orders
the cuts of one circuit well, but a user would read the figure as a rate:

| Baseline plan, X memory | Walk sum | Sampled |
|---|---|---|
| d = 3 | 1.6e-2 | 1.5e-2 |
| d = 11 | 3.4e-4 | 1.6e-2 |
| d = 31 | 1.1e-7 | 4.9e-2 |

## Options

159 plans with at least 8 errors: 128 on 40 random networks at distances 3 to 21, sampled with Stim and
PyMatching, and 31 from the reference sweep of 21da57e. The residual is the deviation of the natural logarithm.
*Ordered* counts the pairs of cuts of one circuit that differ by 1.3x. `experiments/prediction_calibration.py`
repeats the last rows on new plans.

| Rate | Residual | Ordered, of 203 |
|---|---|---|
| A power of that sum | 2.07 | 194 |
| A power of the sum with weights `1.96 p^0.625`, near divergence | 0.80 | 188 |
| The same with `3.16 p^0.75` | 0.74 | 186 |
| Weights damped by their nodes' degrees | 0.72 | 186 |
| A weight that is quadratic in log p | 0.71 | 186 |
| A power of the sum, times a factor per edge of the mean walk | 0.77 | 184 |
| The same with the walks' entropy as a third feature | 0.74 | 185 |
| A power of the sum, times a factor per unit of the plan's own distance | 0.85 | 184 |
| **`0.028 * 1.36^d * S^0.6`, with weights `1.43 p^0.6` and d from the uncut circuit** | 0.76 | 195 |

Every feature of the plan itself that repairs the scale damages the order. The uncut circuit's distance is the
same for all cuts, so it cannot. It also gives them one cut-off, at walks of length 2d + 2. The code uses 19/32
for 0.6, which is five square roots and so equal on every processor.

## Check

On plans that the fit did not include (engine 1):

| Cut | Predicted | Sampled (errors) |
|---|---|---|
| d = 11, 6 QPUs, F = 0.99: default | 1.4e-5 | 1.3e-6 (8) |
| graph, state | 2.1e-5 | 1.8e-6 (11) |
| graph, gate, none | 2.5e-5 | 3.0e-6 (18) |
| objective `ebits` | 1.5e-3 | 2.6e-4 (100) |
| hypergraph, gate, full | 1.7e-3 | 3.4e-4 (104) |
| d = 31, 48 QPUs, F = 0.96: default | 1.4e-4 | 9.2e-5 (12) |
| graph, gate, none | 4.5e-4 | 1.3e-4 (17) |
| hypergraph, gate, full | 8.1e-2 | 7.9e-3 (129) |
| objective `ebits` | 1.2e-1 | 1.1e-2 (133) |

The order is right. The figure is up to 12 times too high, and will be further off at lower rates: a chain of
faults gets the exponent 0.35 in p, where the truth tends to 0.5.

## Details that mattered

- Without a boundary, as on a torus, walks start at the nodes of a cut. A breadth-first forest makes that cut
  thin for any representative of the observable.
- The first gradient joined the walk sums at an edge's two ends, which lets a walk return along that edge. It was
  up to 37% too high on a small graph. Each edge now recomputes its own messages from the nodes' sums.
- Models with over 10% hyperedges, or with erasure heralds, get no figure.
