# Noisy links, the race, and fewer pilots

Rates are sampled from the planning circuit's error model unless stated, for X plus Z. Means are geometric. The machine was heavily loaded.

## Problem

With two roomy QPUs and fidelity 0.84, the default plan of a distance-7 code had 5.8e-2 errors, and `remote_gate = "gate"` had 1.3e-2.
Printing each finalist's objective beside its sampled rate showed that the search had not lost the better plan: the objective was 4 to 18 times
too low for the plans that it chose.

## Three causes

| Cause | Evidence | Gain by itself on 18 to 20 noisy cases |
|---|---|---|
| The search ran at fidelities 0.97, 0.995 and 0.9 only | At 0.76 the best seams have other shapes | 0.68 with the real fidelity |
| An edge's weight stops at 0.61, although an edge with probability 1/2 is free | The search stacked faults on one chain of edges | 0.62 with linear weights, in two separate runs |
| Walks count only up to twice the distance | A longer chain of such edges was invisible | Not measured in a search. See the residuals below. |

Other weights, each searched at the real fidelity. "Middle" is 10 to 14 cases at fidelity 0.92 to 0.99. With q = p (1 - p):

| Weight | Noisy | Middle |
|---|---|---|
| `1.39 q^0.594`, the default | 1 | 1 |
| The same, raised to 1 or 2 at p = 1/2 | 1.03 to 1.07 | 1.01 to 1.19 |
| The larger of the default and `6 q` or `9 q` | 1.00, 1.07 | 1.15, 1.31 |
| `2.83 q^0.75` | 0.84 | 1.05 |
| `4.17 q^0.875`, `3.36 q^0.875` | 0.87, 0.82 | 1.06, 1.05 |
| **`4 q`** | 0.62 | 1.04 to 1.13 |

One case scatters by a factor of about 1.6, so a mean is good to 10%. Raising only the noisy edges' weights failed: the quiet edges must also get lighter.

On 1,393 classes of those plans, this is the deviation of the natural logarithm of the rate from a power of the walk sum, within a case:

| Weights and longest walk | Residual |
|---|---|
| Default, 2 d | 0.56 |
| `2.83 q^0.75`, 2 d | 0.49 |
| `4 q`, 2 d | 0.53 |
| **`4 q`, 3 d** | 0.45 |
| Default, d or 1.5 d | 0.79, 0.70 |
| Weights damped by their nodes' degrees, 30 variants | 0.63 to 0.89 |

**A wrong guess:** that walks which wander within a noisy seam are overcounted. Damping and shorter walks were both far worse. That led to the third cause.
A first data set, of plans that all came from the default objective, showed no difference between any weights. Only plans from several objectives did.

## Choice

No weight was best in both ranges, and the main job lies in the upper one. So below fidelity 0.9 the same objective has linear weights and longer
walks, and the search has its own three fidelities. Half the temperature gained a further 0.77, and 0.82 on new seeds. A second independent run gained 0.79
for 1.7 times the time, and was not kept. `predicted_error_rate` keeps its calibration, and is still too low there.

## The race

The earlier sampler drew a fault with mean p, which understates a probability of 0.3 by a quarter, and it ran in NumPy. The new one uses the exact Poisson
mean in a kernel. Four rounds double their shots. The objective is a gamma prior worth 12 errors for a graph and 3 otherwise, which replaces a test of significance.
Those two constants come from the objective's scatter and were not tuned.

Searching all 17 restricted options would cost about 17 plans. The race instead takes the search's best candidate of up to six generators, with modes in turn.

## Fewer pilots

On the reference circuit, trials after the static rungs only repeated the order of the estimates, within 15%. A planning circuit above 100,000 operations now
skips them for gate teleportation, and its finalists inherit the choice of prefetching: 6 evaluations instead of 13.

## The reference circuit

The objective on 40, 46, 52 and 64 QPUs at fidelity 0.97, over 4 to 8 runs. One run scatters by 15%, so a row is good to 5 to 7%.

| Change | Objective | Kept |
|---|---|---|
| The 16-norm or 32-norm of the loads, for the busiest QPU | 0.98, 1.00 | No |
| Diagonal tiles as a start | 1.01 | No |
| Modes mix from the first rung | 0.94 | Yes |
| Also a hotter second rung | 0.90 to 0.94 | Yes |
| Also one survivor | 0.88, but its rung takes twice as long on threads | No |
| Prices averaged over 1.3 or 4 stages, or geometrically | 1.27, 1.09, 1.10 times the rows above | No |
| 60% of the work, and half the cuts' | 1.08 times, for 2 CPU seconds less | No |

## One plan along a sweep

Four of six searches on 52 QPUs switched finalist at fidelity 0.99, three of them for under 2.5% of the objective. A switch costs a second timeline.
Another finalist now needs a gain of 5%.
