# Refinement: one annealer at several levels

## Problem

Mt-KaHyPar minimises a static cut. It knows nothing of moves, of which operand is copied, of the
busiest QPU or of faults, and DISQCO's temporal refinement times out at the reference size.

## Decision

The cost is a sum over *nets* (a qubit's run of commuting gates). A *level* only says which variables
are tied: all of a qubit's roots (static), those in equal layers (periodic), or those in one window of
layers. Equal nets merge into one with a weight, so 54 rounds cost as much as one. One integer
annealer serves every level, style and objective. Work is counted in evaluated entries, not in time.

## Pairs, with unlimited communication qubits

Each row adds to the one above it. Single runs.

| Step | d=7 | d=11 | Reference | `random_n64_d64` | `phased_n96_p4` |
|---|---|---|---|---|---|
| Best peer | 97 | 341 | 19,872 | 801 | 196 |
| Mt-KaHyPar on segments, full packing | 98 | 330 | 20,574 | 1,013 | 1,233 |
| Static annealing | 98 | 330 | 19,170 to 19,550 | 1,032 | 1,231 |
| Periodic level | 97 | 330 | no gain | | |
| Windows of 16, 4, 2 and 1 layers | 94 to 96 | 325 to 326 | not run | 709 to 719 | 198 to 206 |
| Renaming QPUs between windows (Hungarian method) | | | | 711 | 192 |

About 130 of the random circuit's moves are promoted copies, which use no pair. Static annealing makes
unstructured circuits worse, so it runs on them only when qubits may not move, and a level that ends
worse than it began is discarded. Annealing the random circuit at the finest level alone gives 704 to
719 too; the coarse windows matter for the phased one.

## What failed

- **A linear penalty on overfull QPUs** put every qubit of a dense circuit on one QPU (model cost 0,
  5,799 routed pairs): the cut is concave in the load. A quadratic penalty still collapsed (586 in the
  model, 1,872 routed). A price that adapts to the number of violations at each stage fixed it (704).
- **Temperatures and violation targets** barely matter on the reference cut: 17 settings gave 19,170 to
  19,872. The arrangement of the 40 patches freezes early, and single-qubit moves do not change it.
- **Pricing the busiest QPU alone** made shots longer. With load prices 0, 32 and 128 the busiest QPU
  had 1,564, 1,458 and 1,350 pairs, and shots took 12.97, 12.63 and 13.28 s, against 12.89 s for the
  baseline plan. The wrong guess was that load sets the duration.

## Waves

The slow plans had three waves a round and the fast ones two. The wave count is the longest chain of
dependent pairs, so one bad spot costs the whole machine 10%. `waves.py` finds that chain after every
stage and raises the price of its pairs; short cold stages then repeat until none is left. At d = 21
on 22 QPUs, scaled to 54 rounds, this step alone:

| Load price | Without | With (price step 8 and 24) |
|---|---|---|
| 64 | 12.64 s, 3 waves | 11.44 and 11.22 s, 2.3 and 2.2 waves |
| 128 | 12.49 s, 3 waves | 11.04 and 11.39 s, 2.1 and 2.5 waves |

Only with it does a high load price pay: 12.08 and 12.10 s on the reference circuit at prices 128
and 200. Updating the edge costs during the repair stages kept creating new chains, so they stop there.
The limit, a pair in every second layer, is a heuristic.

## Topologies

Mt-KaHyPar maps onto at most 64 QPUs, so blocks are mapped by a separate annealer over swaps, and
refinement then uses the route costs. A relay holds the ends of two hops, so it gets twice a pair's load,
along one shortest route. On 15 grids, lines, rings, stars and trees this alone shortened shots by 7.7% in
geometric mean under `duration` (14 of 15 cases), with 5.7% fewer ebits. Under `accuracy` it shortened them
by 5.1%, and lowered the mean estimate of the measured errors from -4.3 to -5.1.

That run also showed a line on which `duration` took 7.1 s and `accuracy` 4.3 s: only the cheapest cut was
piloted for `duration`. Every objective but `ebits` now pilots those within a third of the cheapest.

## State teleportation at scale

Visits were first left out of the slot count. On 40 nearly full QPUs the annealer then used them freely,
and the router paid with exchanges: 45,655 pairs and 70 s, against 40,858 and 33 s for plain visits.
Counting them brought one run in two level with plain visits and no further (3% at best), at 15 s of
planning, so large periodic circuits do not refine `state`. With spare slots, counting them was worse
(X errors at d = 11: 5.7% against 3.9%), so it is done only where slots are tight.

## The reference circuit's pair target

The static schedule for `ebits` was chosen on the reference circuit itself. It gives 18,954; seven
neighbouring schedules gave 19,062 to 19,278, so the target of 19,000 is met without margin. Ending at
a temperature of 18% instead of 26% gained about 1.5%; six short cycles were no better than one long one.
Likewise the phased circuit gives 192 to 199 as the work varies by 15%.

## The reference circuit's X error rate

It stays near 0.06, against a target of 0.05 and the baseline's 0.09. Load prices from 160 to 320 and
edge prices from 12 to 32 all give 11.6 to 11.8 s and 0.050 to 0.068, within the sampling error of each
other. Full packing gives 0.33. Two thirds of the waiting faults are on data qubits, so what is left
is a shorter round, not a better cut.

A second attempt used the estimate of `fault-paths.md` on 9 to 11 QPU counts, instead of samples of one.
Most runs ended between -5 and -6, and some near -1, with an extra wave and 0.09 to 0.17 errors. The work hardly
mattered (a quarter of it: -4.2 against -4.1), so the search had been a lottery. Mean estimate, by change:

| Change | Before | After |
|---|---|---|
| Repair proposes changes only at the qubits of long chains (and had 96 stages, of which 32 stayed) | -4.1 | -4.8 |
| Price of an open copy times 3 | -4.1 | -4.8 |
| No moves after a free placement | -4.0 | -5.4 |
| Load, open-copy and chain prices times 1.5, 2 and 2 | -5.0 | -5.3 |
| The class that fails less counts 30% | -5.3 | -6.0 |

Two defects turned up in the failed runs. The chain search assumed that every copy that can be shared is
shared (one run: 14.1 s to 12.1 s). And one qubit too many on a QPU whose neighbours were all full made the
whole level be discarded; that QPU's price now rises until it passes the excess on (12.8 s to 12.0 s).
One run in 66 still ends with an extra wave. In the one examined, the schedule had three waves a round where
the chain search saw two; the reuse of data slots by copies is suspected.

Counting only the X class gave 0.067 to 0.071, no better. The rate is now 0.0625, and the target is missed.

## Planning time

At 19,601 qubits on 1,000 QPUs, from profiles on a loaded machine:

| Change | Before | After |
|---|---|---|
| Walks only in their class's component, in compressed rows, for twice the distance; one level | 57 s | 1 s |
| No periodic level, less static work, fault classes stored with the pins | 21 s | 3 s |
| Nets written in one pass over the pins, and a variable per pin for the router's input | 13 s | 2.6 s |
| No pilot of visits where errors are negligible | 11 s | 0 |
| New: the estimate of each trial | 0 | 2 s each |

Only the best trial keeps its evaluation. Inlining `evaluate_net` and storing the classes with the pins keep
the plans; their gain was within this machine's noise. What remains is Mt-KaHyPar and the evaluations.

## Large circuits without repetition

2,000 qubits with 200,000 random gates: Mt-KaHyPar takes 19 s on the graph and more than 40 s on the
hypergraph, and four levels take 14 s for 2% fewer pairs. Such circuits use the graph only.

Mt-KaHyPar's graph structure takes 9 s there instead of 24 s, for an equal cut. On surface codes it saves a
quarter and cuts 0.6 to 1.5% more, so only graphs with 50,000 edges use it. `np.unique` without further
results hashes its keys, which took 8 s; sorting them takes a fraction of a second.
