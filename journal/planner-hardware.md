# Hardware effects in the planner

Rates are X plus Z, sampled by the engine. `hardware` is the benchmark of that name. Its seeds 1 to 3 served for diagnosis, and seed 70113 only afterwards.

## Problem

A trial pilots a candidate's real schedule, so it sees switches, dephasing and erasure as soon as the error model has them. Annealing and the
estimates that choose which candidates get a trial saw none of them. Neither saw a QPU failure, whose errors are correlated across the QPU.

## What each effect became

| Effect | In annealing and estimates | Estimate's rise over the trial's, at distance 5 |
|---|---|---|
| Switch | A load in the same 8-norm as the QPUs' loads, for each hop. Every second request is taken to reconfigure | A saturated switch gives the duration within 10% |
| Attempt dephasing | Each QPU's attempts are a resource. At each linearisation they raise the edges of the qubits that wait there, and get that derivative as their price | 13.4 over 10.2; on one QPU 2.8 over 2.4 |
| Erasure and deadline | `e (sqrt(p) + e / 4)` more on each part of a pair, which has the same Bhattacharyya bound | 22 over 18 |
| Raw pair | One pair in every mode | Exact |

Dephasing is bilinear: pairs at a QPU times qubits on it. The other form, an excess for each waiting pin, would make annealing evaluate every interior net.
The chosen one does not see that a single qubit gains by moving to a quieter QPU, only that the QPU gains by fewer pairs. The other form was not built.

The race replaces heralds by the same unheralded noise. Its sampler draws faults independently, which would cancel two heralds of one pair.

## Failures

A failure erases the edges of one QPU's qubits at one time. Walks with weight 1 on those edges would count each path through the patch, of which there are
exponentially many. So each connected set of erased edges is contracted, at four times in the shot. One pass from the boundary gives the sums to every node,
and a set's logical errors are its even sum times its odd sum. That serves all QPUs at once: a reference plan takes 16.6 CPU s with failures.

**What failed.** The same product from the sources of a torus depends on where the observable's cut lies, because a source inside the set counts only its own exits.
It predicted 0.19 and 0.34 for two cuts whose rates were 0.057 and 0.029, and the default lost 2.0 times. There the set itself is now the source, at one pass for each set:

| Toric code of 100 qubits on 5 QPUs | Objective | Rate |
|---|---|---|
| Default | 0.037 | 0.023 |
| `hypergraph` | 0.049 | 0.029 |
| `tiles` with `gate` | 0.048 | 0.031 |
| `graph` with `gate` | 0.084 | 0.057 |
| `strips` with `gate` | 0.22 | 0.15 |

On four further cases of six plans each, the objective was 0.8 to 2.7 times the rate. Several sets of one QPU in series are not counted.

Annealing gets only the failure term's share of the price of time, and no gradient by shape. Every second replica therefore keeps its placement,
so that an intact partition reaches the trials. That was not measured by itself.

## Results

The default's rate over that of the best of 17 restricted options, on 34 cases of seed 70113. One more, with raw pairs, was stopped unfinished.
No compared rate has a standard deviation above 6%. The codes have 41 to 177 qubits, on 3 to 8 QPUs.

| Effect | Cases | Geometric mean | Highest |
|---|---|---|---|
| Erasure | 5 | 0.93 | 1.01 |
| Racks | 5 | 0.96 | 1.00 |
| Dephasing | 5 | 1.02 | 1.05 |
| Switch | 5 | 1.00 | 1.05 |
| Deadline | 5 | 1.02 | 1.16 |
| Failure | 5 | 1.00 | 1.06 |
| Raw pairs | 4 | 0.97 | 1.12 |

At reference size only objectives were compared, on 48 QPUs at fidelity 0.99. The default had 0.59, 0.62 and 0.61 times that of `tiles` with `gate`,
under failures, dephasing and four racks.
