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

## Results

These cases were drawn after the last change of plans. Here the engine samples the rates, or they are estimates. The machine's load was 70 to 150.

| Figure | Measured | Target |
|---|---|---|
| Default over the best restricted option | **Missed**: 1.07 in the mean of 24 cases, at most 1.40, none significantly above 1.3 | 1.05 over 100 cases |
| Ten shuffles, by `predicted_error_rate` | 1.05 for the default. **Missed** for `graph` with `state` on 40 QPUs: 1.30 | 1.2 |
| Reference circuit at 0.95, release 0.4 over this one, with the new policy | **Missed**: 0.98, 1.35, 1.14, 1.14 and 1.17 on 40 to 64 QPUs, each ±13% | 1.3 |
| Two-QPU threshold study: a distance over the mean of its neighbours | **Missed** at distance 9: 1.62 at fidelity 0.76, 1.78 at 0.8. Elsewhere at most 1.38 | 1.5 |
| CPU seconds of a new reference plan with its outputs, in three alternations | **Missed**: 14.6, 15.7, 13.3 against 14.5, 16.9, 15.3 in 0.4 | Half |
| The same at distance 11 on 6 QPUs | 2.3 to 2.8 against 1.9 to 2.0 | |
| The same at distance 7 and fidelity 0.84, with a race | 2.5 to 3.0 against 1.0 to 1.1 | |

The first row lacks the slowest cases, which had not finished. The best of 17 noisy rates is biased low by a few percent. Its largest losses were to
`auto` with one protocol, mostly at rates too low for a race: they are the scatter of the search.

The threshold study's rates at fidelity 0.76 are now 6e-3 to 1e-2 at every distance, where distance 9 had 2.7e-2. But each distance is another search,
and two seeds differ by up to 2 times. `partition = "columns"` has no such scatter.

The shuffled `state` plans have equal finalists, and differ only in the order in which the router meets a layer's gates. Sorting the compiled circuit would end that,
but plan files and stored plans number gates in the input's order.

Of a reference plan's 13 s, annealing takes 4.2, six trials 2.7, Mt-KaHyPar 1.0, annealing its cuts 1.0, and the whole circuit's policy 2.9. Exact timing and
the annealed cuts took back what fewer trials saved. Distance 101 on 1,000 QPUs searches for 189 CPU seconds: 36% annealing, 17% trials, 15% walk sums,
12% cuts, and 10% finding the logical classes, which is serial.

**A bug that a reviewer (a model) found.** The cache's key of an even cut lacked the loads that it was built from, so on unequal QPUs a plan could depend on an earlier one.
