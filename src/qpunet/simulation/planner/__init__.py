"""Decides which QPU holds each qubit over time, and how each gate between QPUs runs.

The search has four steps:

1. Each allowed combination of partition, protocol and purification gives a candidate. The qubits
   are first numbered by their gates, and each layer is sorted. Only `contiguous` and `random` use
   the circuit's indices.
2. Simulated annealing refines the best 8, then 2, 2 and 1, on a linearisation of the objective. A
   small circuit gets up to three times as many. The last two steps also mix protocols and move
   qubits within a round. Pilot runs rank the results. A large circuit skips those that would only
   confirm an estimate of gate teleportation. A periodic circuit is searched on its last 8 rounds.
   Automatic purification has the finalists of 0 rounds, of 1 round, and of 2 if those start better.
3. The finalists are piloted on the real links and in the input's order of gates, and may be raced.
   The search itself runs at up to three fixed values of `link.fidelity`, so a fidelity sweep
   searches once below 0.9, once below 0.95 and once from there up. Purification, an overridden
   fidelity or `budget.min_pair_fidelity` makes it use the real value. Without a race, the first
   finalist stays selected unless another's objective is 5% lower, so that a sweep of fidelities
   rarely changes its plan.
4. Steps 1 to 3 ignore `max_ebits` and `max_duration`. If their plan exceeds one, searches with a
   `BudgetPenalty`, and for gate teleportation alone, add their finalists. If none meets the budget,
   the search repeats for `ebits` and for `duration`. A refusal gives the best value found.

Refinement charges for a mean load above `max_imbalance`, and routing cancels the visits that still
exceed it.

Three further cases add candidates. If the search gives no plan and some QPUs have no
route between them, the planner tries again on two or more QPUs that all have one. Where moves or
shared copies need free slots, `graph` and `hypergraph` also try their cut with even loads. With
`state`, a cut that fills a QPU is also made anew for `max_imbalance = 0`. The order of a layer's
gates does not change the search, but decides in which order they take slots.

The objective `accuracy` depends on the error model:

- A graph, as in surface, toric and Floquet codes: A sum over the non-backtracking walks that are
  logical errors
- A graph, with a link's fidelity below 0.9: The same with longer walks, and weights under which a
  chain of very noisy edges is nearly free
- Hyperedges in a small code: The same sum over logical errors from information-set decoding
- Anything else: The expected number of faults. One that has the effect of several counts 4 times.

Checks without detectors count as if they had them. A logical class that no check protects, as in a
repetition code, does not count. A pair's load counts at the repeaters of one shortest route, and at
no more than eight. Refinement keeps free slots on every QPU and
charges a stall for each move to a nearly full one, but only pilot runs show the chains of waits.
The objective counts hardware effects as follows:

- Switches: The load on each switch's analyzers, with reconfigurations. Blocks that exchange many
  pairs go into one rack.
- Attempt dephasing: Each QPU's attempts, as Z errors on the qubits that wait there.
- Erased and late pairs: The unheralded noise with the same Bhattacharyya bound. That assumes a
  decoder that uses heralds.
- QPU failures: The logical errors that remain when all edges of one QPU are erased. This ranks
  candidates, but does not guide annealing.
- Raw pairs: One pair between the QPUs that the partition gives its qubits. A qubit that has moved
  returns there at its reset, unless that QPU is full.

A *race* then samples the finalists and up to seven other candidates of different partitions and
modes. It has a fixed seed and its own decoder, and its shots are no results. In up to four rounds
it drops those that are clearly worse, and it ranks by their counts together with the objective. A
graph is raced up to about distance 17, if its objective times `effort` exceeds about 1e-4 at
distance 3 or 2e-3 at distance 11. Other circuits are raced at any rate, up to a third of that size.
Below fidelity 0.9, a circuit of such a size also has the finalists of each single `remote_gate`.
From there to 0.95, it also has those of the search below 0.9.

`predicted_error_rate` is the walk sum for the circuit's own observables, scaled to a rate and
limited by two upper bounds. Erased and late pairs count as the decoder sees them.
"""
