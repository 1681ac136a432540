# What a pair costs in accuracy

## Problem

The default plan must halve the baseline plan's logical error rate. Fewer pairs do not do that. At
d = 15 on 12 QPUs, F = 0.95, T2 = 60 s:

| Plan | Pairs | X errors / 60,000 | Z errors / 100,000 |
|---|---|---|---|
| Baseline | 1,695 | 372 | 178 |
| Annealed, new faults cheap (much packing) | 1,110 to 1,185 | 1,963 | 1,628 |
| Annealed, no new faults | 1,480 to 1,550 | 268 to 349 | 126 to 150 |
| State teleportation on the baseline cut | 2,677 | 671 | **52** |

## Step 1: new faults

A 64-bit XOR hash of the detectors that a fault flips tells whether a shared copy's fault equals a
single fault of the uncut circuit. This rediscovers "pack only a prefix or suffix" with no notion of
ancillas, and keeps the distance. By itself it gains 1.1 to 2x: not enough.

A rule on the circuit alone (count the boundaries between packed and unpacked gates) was dropped
before it was built, because it misjudges the fold and unfold gates of a Pauli product.

## Step 2: paths

The last row was the clue: 58% more pairs, and a third of the Z errors. Along a straight cut, the
baseline's faults form an unbroken chain in the logical direction. A visiting ancilla's faults zigzag.
A penalty on adjacent noisy edges would reject both, so the direction has to be known, for both bases,
although the circuit has an observable for only one.

`path_graph.py` folds the detectors of a periodic circuit onto one period and finds the cycles that
are no sums of triangles. `path_model.py` sums the walks around them with weights `0.5 sqrt(p)`. The
gradient prices each edge during annealing. Finding the conjugate logical operator by Gaussian
elimination was the other option; it needs a second propagation and fails at the time boundaries.

How well the model predicts the logarithm of the measured error count, over 16 plans each:

| Case | Spread of the counts | Residual | Slope |
|---|---|---|---|
| d=11, X, T2 = 10 s | 0.62 | 0.12 | 0.56 |
| d=9, X, F = 0.95 | 0.55 | 0.20 | 0.80 |
| d=9, Z, F = 0.95 | 1.01 | 0.28 | 0.93 |
| d=9, Z, grid | 0.83 | 0.32 | 0.80 |
| Toric 6, Z | 0.35 | 0.23 | 0.31 |

Walk factors 0.7 and 1, and a circuit noise 3 or 10 times lower, were no better overall. Without
dephasing in the edge probabilities the model had no predictive power for X at T2 = 10 s. On the
torus it had none until the measured score used the observable's own parity.

By itself, at d = 15, the edge price took Z errors from 174 to between 42 and 100, and X errors from
263 to between 131 and 228.

## What failed

- **Updating prices more often** (1,024 stages instead of 128) or without averaging did not help: the sums
  stayed at e^-28.5 +- 0.3, against e^-27.4 for the baseline. The prices are a linearisation, and faults
  move from one path to the next. Runs differ by about 0.5 in the logarithm, so three differently
  weighted runs are candidates on all but large circuits.
- **The annealer does not always reach the regular structure** of plain visits on the hypergraph cut
  (d=9, Z: 38 against 17 errors in 100,000). That fixed plan is therefore a candidate, and sometimes wins.
- **A constant penalty for new faults** at selection let full packing win with 3x the baseline's errors.
  New faults shorten the distance, so they now scale the exponent.

- **Discounting the circuit's own noise to 0.3** at selection fits Z memories better. It repaired the one
  miss of the accuracy benchmark (d=17, Z: 36 errors to 10) and made another (d=21, X: 1.6x worse than
  the baseline), so it was dropped. The model underrates visits where the background noise is low.

## Selection, first version

Every candidate is built without looking at the observables. Selection first used the geometric mean
over both bases alone. That gained 4.1x over 12 points, but at T2 = 10 s it traded X for Z, and the X
memory was up to 1.4x worse than a fixed plan. No plan found is best in both bases there. Selection
still ranks by the mean over all classes, and adds a penalty where the measured observable is
predicted worse than under a fixed strategy. So X and Z runs of one network can select different
candidates, each of which protects both bases.

With the contiguous partition among those fixed strategies, stripes won a Z memory (48 errors against 90)
that the model rated 5x worse than the baseline in the other basis. It no longer counts as one.

Refinement uses a nominal pair error and rounds dephasing to three levels, so that a sweep over link
values shares its plans. Selection uses the pilot's real values.

## Step 3: each plan's own error model

`auto` still lost to a fixed strategy: 6x on a d=17 Z memory, 1.3x on a colour code, and 1.5x on lattice
surgery. To find why, every candidate of 29 graph-like cases (rotated and unrotated codes, tori, surgery,
two-round memories) and 6 colour codes was sampled, to 400 errors or a few seconds. There were four causes:

1. Without a path graph, plans were ranked by their number of faults. On three colour codes that picked a
   plan 1.6x worse than the best in geometric mean.
2. The folded graph spreads the circuit's noise evenly, gives every pair the same error, and does not see
   what the router adds. On surgery, which is not really periodic, it ranked the Z memory backwards.
3. The power 1/2 of the union bound was wrong, which the discount above had hinted at.
4. Large circuits never built the fixed strategy that wins Z memories: visits on the hypergraph cut.

The estimate now uses the distributed circuit's real error model. *Regret* is the logarithm of the sampled
rate of the plan that an estimate ranks first, over that of the best plan. The last two columns are the
reference sweep's 48 plans at fidelity 0.95 on 46 to 64 QPUs, of 1,000,000 shots each.

| Estimate | Mean regret, 29 cases | Worst | d=31, X | d=31, Z |
|---|---|---|---|---|
| Folded graph, `0.5 p^(1/2)` | 0.167 | 1.36 | 0.44 for both | |
| Own model, `0.5 p^(1/2)`, no backtracking | 0.054 | 0.92 | | |
| `p^(1/2)` | 0.113 | 0.94 | 0.16 | 0.28 |
| `1.6 p^(5/8)` | 0.046 | 0.92 | 0.13 | 0 |
| **`2.7 p^(3/4)`** | 0.013 | 0.11 | 0.04 | 0 |
| The same without backtracking | 0.009 | 0.11 | 0.02 | 0 |
| `4 p^(3/4)`, damped at each node so that all lengths converge | 0.013 | 0.17 | 0.44 for both | |

- **Damping looked best until the d=31 plans were added.** It would have allowed Gauss-Seidel sweeps, but it
  cancels a rise of all probabilities, so a slow plan's dephasing did not count. Walks are instead cut off at
  twice the distance plus two. At 1.5 times, the worst regret is 0.92.
- **All plans need the same cut-off.** With its own shorter distance, a packed plan won with a regret of 0.53.
- Walks without backtracking need a message per edge and direction, for no measurable gain.
- The rate follows the estimate with a slope of 0.2 to 1.1 in logarithms, so it remains a ranking.
- Large circuits use the last eight repetitions of every gate, which takes 0.1 s at the reference size.
- Sampling the candidates was not tried: it cannot see low rates, and the decoder's weights use logarithms.

Hyperedges get a beam search over sets of flipped detectors. On the colour codes its mean regret is 0.05
and its worst 0.13, at 0.1 s a plan. A width of 100 instead of 300 missed every logical error of one plan,
which made that plan look perfect. So a search that finds nothing now gives no estimate.

### Selection

The penalty became a limit: no worse on the measured observables than the best fixed strategy. Three
additions followed from results:

- Stripes won a Z memory by 70x. The worst class now has a limit too, from the same fixed strategy.
  That case still picks stripes, whose worst class is level with that strategy's. The folded model rates plain
  visits too well, which excluded a refined plan with a fifth of their errors, so the limit is no stricter
  than the worst class with unshared copies.
- At fidelity 0.99 the limit chose plain visits, with twice the duration, for errors that no run could see.
  Estimates below 1e-11 now count as equal; 1e-20 still gave the default Z memory 19.1 s instead of 13.4 s.
- Large circuits first pilot copies and visits on the graph cut. Only if visits are better do they pay for
  the hypergraph cut, and they then refine from visits.

### Results

On 40 drawn cases that nothing was fitted on (`random --seed 2`), against the best of five fixed plans:

| Planner | Gain in geometric mean | Significantly worse | By at most |
|---|---|---|---|
| Before | 0.90 | 12 | 154x |
| After | 1.47 | 5 | 1.7x |

Another seed gave 1.36 and 3 cases. The five are two distance-3 colour codes and three small X memories.
Reference circuit at fidelity 0.95, errors per million, from 65,000 to 205,000 shots of the new plans:

| QPUs | 40 | 46 | 52 | 58 | 64 |
|---|---|---|---|---|---|
| X before | 1,918 | 2,356 | 3,292 | 5,155 | 8,955 |
| X after | 990 | 1,350 | 3,470 | 6,200 | 13,300 |
| Z before | 21 | 34 | 199 | 380 | 578 |
| Z after | 0 seen | 10 | 0 seen | 0 seen | 240 |

X on 58 and 64 QPUs got worse. The plan for 64 takes 12.6 s with prefetching where a neighbouring schedule
gave 10.8 s, which suggests an extra wave (`refinement.md`). The Z plans take 16 to 31 s instead of 12 to 17 s.

### The same weights in refinement

Mean logarithm of the sampled rate over 8 networks, X / Z, for each refinement:

| Weights | `accuracy` | `fault_paths` | `fault_paths_from_visits` |
|---|---|---|---|
| `0.5 p^(1/2)`, damped | -4.36 / -6.43 | -4.16 / -7.03 | -4.22 / -7.70 |
| `2.7 p^(3/4)` | -4.41 / -5.95 | -4.11 / -6.60 | -4.17 / -6.71 |
| `1.4 p^(3/4)` | -4.30 / -6.49 | -3.99 / -7.83 | -4.00 / -8.25 |
| **`p^(3/4)`** | -4.33 / -6.70 | -4.05 / -7.46 | -4.02 / -8.43 |
| `0.6 p^(3/4)` | -4.35 / -6.52 | -4.18 / -7.72 | -3.90 / -8.45 |

The factor that ranks best is the worst for the gradient, probably because the sums then diverge around a
few noisy loops. Refinement uses the factor 1.

## Limits

Circuits with hyperedges or fewer than three periods have no estimate for the classes that they do not
measure. Some orders of Pauli product chains give contradictory labels and lose the path graph too. At
distance 3 a logical error is two faults, and the estimate misorders plans that differ by up to 1.4x.
