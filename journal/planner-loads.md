# Mean loads within `max_imbalance`

The limit held only for the first placement, so a plan could [empty a QPU](bugs/planning/circuit-moves-onto-one-qpu.md). Of 16 random default plans,
one had mean loads of 99.4 and 0.6, and four more were over one qubit above their limit. With `graph` and `state`, four were.

A load is averaged over the two-qubit gates. That clock is exact, is equal for X and Z memory, and does not depend on the links.

Rates are those after the change divided by those of 0.5.0, as geometric means of X plus Z. The cases are from `regimes --seed 61803`, which also guided the choice.
Some of each loss is due: the old plans used loads that the limit forbids.

| Option | Default, 32 cases | `state`, 17 cases | `graph` with `state`, 17 cases |
|---|---|---|---|
| Reject plans beyond the limit | Not tried: `state` with a given partition would have no plan | | |
| Routing cancels the longest visits above the limit plus 0.5 | 1.00 | 1.21 | 1.18 |
| The same, and annealing prices the mean load | | 1.24 | 1.14 |
| The same, but a mean is rounded down, annealing aims at plus 0.5, and the shortest sufficient visit is cancelled (chosen) | 0.99 | 1.07 | 1.05 |

The wrong guess was that annealing would make repairs rare. It comes within about 0.3 qubits, and a repair of so little cost 140 of 242 pairs:
a cancelled visit loads its own QPU, which is also at its limit. The margin between annealing's aim and the limit removes most repairs.

Annealing must not price a QPU that its data slots already limit, because the router then exchanges qubits. That tripled the rate of one case.
