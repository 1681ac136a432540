# One search for the planner

This replaces the strategies and schedules of `refinement.md`, whose levels and annealer remain.
`planner-scatter.md` later changed the rungs, and took up the open points below.
Figures are single runs on a loaded machine, and values of the objective unless called sampled.

## Problem

Each lost benchmark had added a branch: two size classes, a reserve, reference strategies and tolerances.
`partition = "auto"` never built some candidates that `"graph"` did, and no code patch ever moved.

## Successive halving

A generator is a partition, a mode of remote gates and a number of purification rounds. Rungs of 8, 4, 2 and 1
survivors share equal work. What sampling and traces showed about the first version (c639ecb):

| Finding | Change |
|---|---|
| Full packing starts up to 17x behind, but refines to the best plans at T2 = 10 s | The first rung takes turns by mode |
| After moves within a period, the static level cannot continue; `remote_gate = "gate"` won by 1.3 to 3.9x on sparse networks | Such moves, and mixing gate and state teleportation, wait for the last rung. Seeds depend only on the mode and the rung |
| A rerun from the own partition gained 1.23x, probably from one more qubit on each QPU | Guests only at the finest levels |
| `purification_rounds = "auto"` lost 3.4x to 1 round | The two best values get rungs of their own |
| A poor QPU kept whichever block it was given | Whole QPUs are exchanged before each refinement |

No gain beyond the noise of about 15% a case, as the mean logarithm over 11 cases (-6.12 without the change):
moving a neighbour along (-6.15), doubled temperatures (-6.15), one temperature (-6.14), prices averaged over 12
stages (-6.18), more violations (-6.13). Annealing regions of 4 to 10 QPUs in turn gave 2,880 to 2,896 pairs
where plain annealing gave 2,888 to 2,945, and nothing on top of tiles. None of these was kept.

Dropping most proposals that change many variables took `random_n64_d64` from 779 to 742 pairs by itself.

## Tiles

Mt-KaHyPar's blocks are irregular, and their arrangement freezes before annealing can change it. Rows of tiles
along the Laplacian's two lowest eigenvectors need no coordinates from the user. Reference circuit:

| Network | Best other partition | Tiles |
|---|---|---|
| 7 x 7 grid, unrefined | 4.8e-5 (graph) | 2.2e-7 |
| 7 x 7 grid, after two rungs | 1.3e-7 | 8.3e-8 |
| All to all, 48 QPUs, after two rungs | 1.1e-4 | 1.1e-4 |
| Pairs on 40 QPUs, after one rung | 20,034 | 19,440 |

## Groups between phases

Equal windows of gates are partitioned separately. A shortest path over (layer, partition) pays for remote gates
and for the live qubits that change QPU, so phases end where ancillas are about to be reset, and the static cut is
one of the paths. Qubits that stay together in all phases then form one variable of a first level. Six patches in
three phases take 54 pairs, as by hand, instead of 864.

## Sharing a search between fidelities

| Option | Searches in the reference sweep | Monotone in the fidelity |
|---|---|---|
| Search at the real value | 150 | No: runs differ by about 15% |
| Round the value | About 60 | Not at the boundaries |
| **Fixed fidelities, and choose among their finalists at the real value** | 30 | In the objective, by construction |

Only the last was built. The first rungs run at 0.97, and the last also at 0.995 and 0.9. All other link values
are the real ones. What the real fidelity would gain in refinement was not measured.

## Time

A periodic circuit is planned on its last 8 repetitions. A new reference plan, by profile under load:

| Change | CPU seconds |
|---|---|
| First version: 12 repetitions, every candidate piloted twice | 66 |
| 8 repetitions, prefetching inherited until the final trials, fewer pilots | 30 |
| Tiles added; measured under a higher load | 38 |
| Walk sums limited to a quarter of a stage, last rung shared between fidelities | 19 |
| Two pilots a rung, and a fifth less annealing | 16 |

200,000 random gates first took 131 s: 53 s in Mt-KaHyPar and 38 s in pilots. The partitioners now get at most
16,000 pins plus 8 a qubit, and rungs and fidelities that the work cannot pay for are skipped.

## The reference circuit's pair target is missed

21da57e reached 18,954 with a schedule chosen on that circuit, and 19,062 to 19,278 with its neighbours. Sixteen
tilings with 146 million units of work each gave 19,170 to 19,764. No general change that was tried reaches 19,000.

Equal tiles cut through rows of the lattice, and all 79 spare slots go to the last QPUs. Spreading them over all
40 QPUs gave 19,492. Choosing the sizes by dynamic programming (`experiments/unequal_tiles.py` in commit e535cc0) starts at 19,818
instead of 20,358, but refines only to 19,386 instead of 19,439. That does not pay for its code. In both, the
first rung makes nearly all the gain: annealing straightens borders, and cannot change the tiles' arrangement.

## Restricted options that beat the default

On seed 3 of the `random` benchmark, a restricted search won 11 of 60 cases. Traces of every pilot showed:

| Cases | Cause | State |
|---|---|---|
| Lattice surgery, toric | The final refinement gains up to 2.5x and varies as much, but only one candidate got it | More rungs: rejected below |
| Lattice surgery | Annealing sees Pauli products sorted for the old placement. Sorting them again can leave a child worse than its parent: 0.0125 from 0.0097 | Open |
| Colour, d = 3 | From the fixed hypergraph partition the search reaches 0.0073. `auto` stays at 0.0076 to 0.0085 with up to 10 times the effort, so work is not the cause | Open |
| Bicycle, transversal | The objective misjudges compound faults (`planner-objective.md`) | Longer samples: rejected below |

Eight of that seed's cases, by their mean log objective and their CPU seconds together:

| Coarse rungs | Final rungs before the last | Work a pin | Objective | Seconds |
|---|---|---|---|---|
| 8, 4, 2 | None | 24,000 | -5.83 | 53 |
| **8, 4, 2** | **None** | **8,000** | -5.82 | 43 |
| 8 | 4, 2, without equal trials | 24,000 | -5.86 | 60 |
| 8, 4 | 8, 4, 2, without equal trials | 8,000 | -5.84 | 65 |
| 8, 4, 2 | 4, 2, without equal trials | 8,000 | -5.87 | 57 |
| 8, 4, 2 | 4, 2 (2092a36) | 8,000 | -5.91 | 57 |
| 8, 4, 2 | 8, 2 | 8,000 | -5.91 | 61 |
| 8, 4, 2 | 8, 4, 2 | 8,000 | -5.88 | 68 |
| 8, 4, 2 | 4, 2, keeping the initial placement (27f140f) | 8,000 | -5.88 | 70 |

The last row tested a wrong guess: that an explicit partition wins because its qubits can be guests from the start.

The gain of 2092a36 was largely regression to the mean: those cases were chosen because the default had been
unlucky on them. On the 60 cases of seed 30572, drawn afterwards, with sampled rates in geometric mean:

| Version | Errors | Range over the cases | Mean seconds | d = 11 on 6 QPUs, seconds |
|---|---|---|---|---|
| 24,000 a pin | 1 | | 8.0 | 5.5 to 7.3 |
| 8,000, final rungs and longer samples (2092a36) | 0.99 | 0.62 to 2.17 | 9.6 | 4.6 to 5.2 |
| **8,000 alone** | 1.01 | 0.65 to 2.10 | 6.7 | 3.1 to 4.3 |

21da57e plans d = 11 in 1.8 to 2.4 s. Pilots take over half of what remains. The range shows the main obstacle:
two equally good searches differ by up to 2x on one case, so the best of 16 others often beats any one of them
by 1.15x. Running them all would meet the target as far as the objective is right, at several times the cost.
2092a36 missed the target in 10 of 58 cases of that seed, and the final version in 11 of 56 of seed 8841.

## State teleportation on nearly full QPUs

With the reference circuit on 40 QPUs and `remote_gate = "state"`, `auto` ends at 1.5e-5 and `graph` at 5.0e-6.
`auto` does pilot the graph partition, and no refinement beats it. The estimate that annealing minimises is wrong here:

| Candidate | Estimate | Pilot | Pairs | Seconds a shot |
|---|---|---|---|---|
| Graph, unrefined | 2.1e-4 | 1.5e-5 | 41,364 | 24.5 |
| After a coarse rung | 1.4e-5 | 2.0e-4 | 40,858 | 34.9 |
| After the final refinement | 9.7e-8 | 2.0e-5 | 37,881 | 27.7 |
| The two final refinements of `graph` | 2.6e-7, 2.3e-5 | 5.6e-6, 7.6e-5 | 39,427, 41,566 | 23.0, 31.6 |

In the estimate, the busiest QPU has 1.2 to 1.4 times the mean load in every candidate of `auto`, so loads do not
explain the durations. Probably moves wait in chains for each other's data slots, which the estimate has no term for.
Scaling each generator's estimates by its last pilot gained nothing. This is open.

## Size

The package has 4,580 lines without plan files, against 4,221. Selection and weights shrank, but logical
flows, listed errors, sampling, phases and tiles are new.
