# Raw pairs

## The problem

A circuit that prepares its own Bell pair with `RX`, `R` and `CX` got a whole remote gate. A perfect pair that was measured on arrival
had 0.99% errors at T2 = 1 s, because the ancilla waited for it. With `CX[bell_pair]` it has none in 200,000 shots.

## Options

| Option | Verdict |
|---|---|
| A new routing action, with a `PAIR` and two transfers | The input's noise between the resets and the gate would be lost, so an ideal network would not give the input's distribution. The verifier, plan files and timers would each need a new case. Not built. |
| Gate teleportation that takes no time, has no errors, and marks both qubits as stateless before it | Chosen. On \|+> and \|0> it leaves exactly the pair's Pauli errors, and carries the input's noise along. |

To the planner and to plan files it is a copy that opens and closes around the gate. One flag in `is_overwritten` removes the earlier waits from
decoherence, attempt dephasing, preparations and the policy's costs. The first qubit is always the copied one: a copy of the second would exchange a
biased pair's X and Z errors. The price is two extra measurements in an export, and two corrections that the nodes exchange but the summary does not count.

A qubit is fresh if single-qubit gates have taken it from a reset to the right state. Requiring the instruction `RX` would refuse published circuits, which use `R` and `H`.

## Check

The distance-3 gate-teleportation seam of arXiv:2503.04968, with its three seam lines tagged and cut along the seam, uses 15 raw pairs with
every `remote_gate`. On an ideal network it has the rate 0.0696 in 200,000 shots. The published rate is 0.0679 from 44,254 shots.
