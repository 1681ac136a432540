# One objective for the planner

This replaces the objective of `fault-paths.md`. The search is in `planner-search.md`.

## Problem

Refinement minimised a table of weights, selection a second estimate with limits and a floor. X and Z memory got
different plans. Without a period or with hyperedges, the unmeasured basis did not count.

## Every logical class

The plan is a function of a *planning circuit* that has no basis: the data qubits' preparation and readout are
removed, and with them the detectors that depend on either. X and Z memory then give equal arrays, so they share
the plan and its cache entries by construction.

Three ways to find the logical classes were considered:

| Option | Verdict |
|---|---|
| Cycles of the folded graph that are no sums of triangles (21da57e) | Needs a period and a graph |
| Stim's `flow_generators` | Not tried: it eliminates over all records, and does not separate stabilizers |
| **Elimination over the records that end no detector** | 1.5 s at the reference size, once for a circuit |

The last finds 2k classes on surface, toric, colour, bicycle and Floquet codes, lattice surgery and transversal
gates. Taking the flows modulo their symplectic radical would lose the X of one of two merged patches, so they
are taken modulo those that end in the first round or start in the last. A class that one fault flips undetected,
like the phase of a repetition code, is dropped.

**A wrong guess:** that faults in the first and last round could be ignored (c639ecb). Sampling showed otherwise:

| Case, objective / sampled | Middle rounds only | All rounds |
|---|---|---|
| Toric code on a ring: default | 0.0018 / 0.0013 | 0.0024 / 0.0013 |
| The same from a contiguous partition, with many first moves | 0.0015 / 0.011 | 0.017 / 0.020 |
| Surface code, three rounds: default | 0.00006 / 0.0013 | 0.00088 / 0.00065 |

The same elimination gives detectors that compare those rounds with perfect ones, which also covers circuits of
two rounds. Refinement still prices them like a middle round, since they would triple its folded graph.

## The linearisation

A net charges its pairs to resources: each class of edges, each QPU's load, and the route costs. An edge costs
its gradient times its exact weight, so stacking faults on one edge is seen to be cheap. The duration is a fitted
multiple of the loads' 8-norm, from one pilot run. On a line and a grid that multiple stayed between 1.03 and 1.12 over 61
piloted candidates. There is no table of weights.

The search found a loophole: a qubit that was teleported for every gate never counted on its host, and a
distance-3 code on two QPUs reached 0 pairs. A teleported qubit is now charged for returning after each segment.

## Hyperedges

| Objective | Colour code, d = 3, two cases | Transversal CNOT, d = 3 | Bicycle code on a ring |
|---|---|---|---|
| Expected faults, compound ones times 8 (c639ecb) | 0.029, 0.049 | 0.070, 0.21 | 0.0031 |
| A sum over logical errors from information-set decoding (cbbdd28) | 0.025, 0.027 | 0.031, 0.14 | 0.032 |

On the bicycle code 128 bases find few of the errors, and fewer the noisier a plan is, so the search preferred a
plan with 1,496 pairs to one with 847. 2,000 bases, or squaring the weights that order them, did not repair that.
The share of the sum that was found twice shows it beforehand:

| Code | Colour 3, 5, 7, 9 | Transversal CNOT 3, 5, 7 | [[72,12,6]] |
|---|---|---|---|
| Coverage | 0.97, 0.70, 0.34, 0.15 | 0.96, 0.33, 0.01 | 0.04 |

Below 0.5 the planner uses walks if at most a third of the faults are hyperedges and they split, and otherwise the
expected faults. A compound fault then counts 4 times. That is a compromise without a good basis: bicycle codes
suggest about 2, and a code that loses half of its distance far more.

The finalists of small circuits with hyperedges are then sampled, for 0.4 s each by the decoder's cost formula.
That gave 3 to 78 errors a finalist in the cases examined, so it catches factors of 2 and not of 1.15.
Commit 2092a36 sampled the best two challengers and the objective's choice again, four times as long. It also added
the trial with the fewest expected faults: refinements of full packing ignore compound faults, so the objective
can rank them below their own start. On 25 unseen cases with hyperedges, that commit had 0.98 times the errors, and it was reverted.

### No count of faults suits every code

Correlation of the logarithms of a count and of the sampled rate, over 11 to 16 plans a case.
`experiments/fault_count_objectives.py` in commit e535cc0 repeats this on two other networks.

| Count | Four bicycle cases | Two transversal CNOTs, d = 5 | Colour code, d = 7 |
|---|---|---|---|
| Expected faults | 0.78 to 0.97 | 0.02, -0.88 | -0.76 |
| Compound ones times 4 | 0.58 to 0.92 | -0.01, -0.28 | -0.78 |
| Times 8 | -0.17 to 0.89 | 0.00, 0.52 | -0.78 |
| The sum of p^0.6 | 0.84 to 0.98 | -0.33, -0.87 | -0.70 |
| The same over chains of two faults | 0.75 to 0.88 | 0.49, -0.84 | -0.66 |

Chains of two looked like a replacement without a constant on the first three cases, and failed on those drawn
afterwards. What matters is whether a compound fault lies along a logical error, which no count sees.

Sampling the planning circuit is not exact either. On one bicycle case it gave 1.7e-3 (43 errors) for a plan whose X and
Z memory sum to 5.8e-3. The cause was not found.
