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

## Selection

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

## Limits

Circuits with hyperedges (colour codes) or fewer than three periods get step 1 only, and are ranked by
expected faults. Some orders of Pauli product chains give contradictory labels and lose the graph too.
