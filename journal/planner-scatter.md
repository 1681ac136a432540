# Less scatter in the planner

This changes the rungs of `planner-search.md`. Figures are single runs on a loaded machine, and values of the objective
or of its estimate unless called sampled. Seed 1 of the `random` benchmark served for diagnosis, and seed 52917 only afterwards.

## Problem

The default had 1.13 times the errors of the best restricted option, and effort 10 gained nothing. Shuffled qubit indices
moved the reference circuit by 1.5 times. Automatic purification lost 3.4 times to one round.

## Where annealing work pays

Reference circuit on 48 QPUs, shared copies, 6 rounds. Work is in evaluated entries.

| Start | 3 million | 20 million |
|---|---|---|
| Graph, hypergraph, tiles | 7.1e-5, 1.1e-4, 8.0e-5 | 4.1e-5, 4.6e-5, 4.4e-5 |
| The best of 40 tilings by direction and row count | 6.2e-5 | |

The guess was that the tiles' arrangement decides. It does not: one longer run beats the best of many short ones, and
each rung reheats its start anyway. The old search spread 180 million over 32 runs. The new one gives 12% to screening
eight generators, half to the best three, and the rest to mixing protocols and to the three fidelities. A small circuit
gets up to four replicas of a candidate, since it settles early in one of several minima.

| Change, at 20 million (6 runs) | 48 QPUs | Alternating | 40 QPUs, T2 = 60 s | Kept |
|---|---|---|---|---|
| None | 5.2e-5 | 4.6e-5 | 3.9e-9 | |
| Cooling to 1/32 of the first temperature, not 1/4 | 4.6e-5 | 4.1e-5 | 3.4e-9 | Yes |
| Also prices averaged over 2 stages, not 4 | 4.6e-5 | 4.0e-5 | 3.3e-9 | Yes |
| Instead not averaged | 4.5e-5 | 3.5e-5 | 7.9e-9 | No |
| The colder end with 80 million (2 runs) | 3.7e-5 | 2.8e-5 | 2.7e-9 | Through `effort` |

Two changes to the kernel failed, and their code was not kept. A cache of rejected proposals' costs tried 1.4 times as many
proposals, for 0.83 to 1.01 times the errors with a scatter of 10%: a third of all proposals are accepted, so entries soon go
stale. Accepting only improving changes of a gate's choice gave 0.88 to 1.17 times.

## Estimates that were wrong

Printing each level's estimate beside the whole circuit's, and that beside the pilot's, found more than any tuning.

| Fault | Evidence | Change | Gain by itself |
|---|---|---|---|
| Repetitions of a gate were all priced by the median one's faults | Lattice surgery: annealing saw 7.4e-3 fall to 2.7e-3, while the true estimate rose from 5.6e-3 to 7.9e-3 | Merge only nets with equal fault classes | 2.3 times there; 1.04 over 32 cases |
| The typical rounds of a short honeycomb code lacked some gates | Estimate 9e-8, pilot 1e-2 | Use the whole circuit then | 1.05 to 1.56 on four cases |
| Sorting products for a new placement joins faults that annealing had kept apart | Refinements were up to 1.6 times worse than their start | Keep unchanged gates' choices, keep the placement only if it pays, and anneal again | 0.9 to 1.1: the first row hid it |
| One pilot without purification calibrated all durations | See the problem | Calibrate each value, and each refinement by its parent; search at the real fidelity | On 64 QPUs at 0.95, `auto` gives the programs of one round |

Piloting fewer unrefined candidates first lost 1.7 times on two cases. With state teleportation the router leaves ancillas
on their data qubits' QPU, while the estimate charges their return: 0.13 against a pilot's 0.037. Those starts are still piloted.

## Full QPUs

With state teleportation on 40 QPUs, eight rounds took 3.6 to 5.9 s. Unlimited communication qubits left 2.6 to 5.1 s, and
unlimited data slots too 1.1 s. So moves wait for each other's data slots. Annealing made that worse: it filled half of
the QPUs completely, while its estimate gave each the mean number of free slots.

| Variant | 40 QPUs | 42 QPUs, best refined candidate |
|---|---|---|
| Before | 1.5e-5 | |
| Each QPU keeps its share of the free slots | 6.1e-6 | 1.2e-6 |
| Also a stall of all communication qubits for a guest on a full QPU | 3.3e-6 | 7.7e-7 |

Unrefined tiles still win on 42 QPUs, with 5.3e-7. Keeping free slots also gave the default 1.3 and 1.5 times on 40 and 43 QPUs.
No norm of the loads from 1 to infinity predicted durations clearly better than the 8-norm.

## Shuffled indices: missed

The planner numbers the qubits breadth first, from the rarest neighbourhood. A shuffle that also reorders each layer's
gates still moved a pilot's duration by 1%, which sent annealing elsewhere. With the calibration rounded to three bits,
five shuffles' objectives lay within 1.11 times.

Ten sampled shuffles still span 1.60 times. One finalist predicted 4.2e-3 over all 54 rounds in one gate order, and 7.1e-3 in
another. Twice the data slots took the latter to 5.0e-3. Copies reuse data slots in the order of the gates, and pilots of 8
rounds do not show those waits. Keeping 8 slots free instead of 6 narrowed eight predictions to 1.34 times, but made the
unshuffled circuit 1.35 times worse and the alternating one 1.16 times. Ranking the finalists at full length would
probably help, since that prediction followed the samples. It costs about 1.3 s a finalist, and was not built.

## Effort

Effort 10 runs the search of effort 1 and three independent ones of effort 3, so its objective cannot be worse. A small
circuit's best four finalists are then sampled. On the 60 unseen cases it had 0.90 times the sampled errors, in 7 times the median time.

## Why alternating rounds gain

Default plans of 8 reference rounds on 48 QPUs:

| | Pairs | Seconds | Copies of a data qubit that serve two rounds | Objective |
|---|---|---|---|---|
| Stim's order | 3,744 | 1.26 | 0 | 2.5e-4 |
| Alternating | 3,123 | 1.10 | 661 | 2.8e-5 |

Each of those copies serves the same gate twice. Its flip changes two consecutive results of one check, so it lies along
time and shortens no logical error of a memory. Two things had held the planner back. It searched 8 periods, which are
16 rounds, and it gave a first-round gate the faults of the reversed round. Tiles along the cheap direction start
about 3 times better, but refine to no better plans.

## Pairs of the reference circuit: missed again

The target is 351 pairs a round. From tiles along the true coordinates, 30 million of work gave 358 to 362 at temperatures
from 0.15 to 0.6 and with any tolerance of overfull QPUs, and 150 million gave 358. Effort 10 gives 354, or 19,109 in all.

## Threads

Refinements, pilots and the final programs run on threads, with results in a fixed order. Four threads made a distance-7
plan slower, 3.0 s against 1.6 s, so a small circuit is searched on one. Mt-KaHyPar holds the GIL for its 1.3 s.

## The reference sweep against 0.2.0

X plus Z, new over old, in geometric mean over the five fidelities:

| Partition, remote gate | 40 QPUs | 46 | 52 | 58 | 64 |
|---|---|---|---|---|---|
| auto, auto | 0.78 | 0.96 | 0.89 | 0.93 | 0.89 |
| auto, gate | 0.68 | 0.80 | 0.86 | 1.05 | 0.93 |
| auto, state | 0.26 | 0.78 | 0.96 | 0.90 | 0.99 |
| graph, auto | 0.84 | 1.09 | 0.87 | 0.97 | 0.97 |
| graph, gate | 1.41 | 1.11 | 1.15 | 0.99 | 1.37 |
| graph, state | 10.2 | 1.50 | 1.29 | 1.10 | 0.97 |

The worst plan's shots last 1.41 times as long as before. The cause is not established. The graph partitioner now gets its edges in
another order, so its cuts changed, and a fixed partition is not refined to keep free slots on every QPU.
