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

## The cost of the final design

These are rates against 0.5.0 again, with `--variants default --max-seconds 2 --max-errors 1000` unless stated. Only `regimes` guided the design.

| Benchmark | Geometric mean | Worst case | Its old plan |
|---|---|---|---|
| `regimes --seed 61803 --case-count 32` | 0.99 | 1.21 | Not examined |
| `random --seed 27182 --case-count 24` | 1.11, and a median of 1.02 | 4.17, then 1.53, 1.37 and 1.33 | Loads of 39.3 and 1.7. The next three also had a QPU one qubit or more above its limit. |
| The same `regimes`, with `state` and 1 second | 1.12, and a median of 1.01 | 4.78 | A load of 93.7 for a limit of 89. The search, not only the limit, may explain this loss. |
| The same, with `graph` and `state` | 1.04 | Below 1.5 | |
| `reference`, with 30 seconds and 400 errors | 0.80 on 48 QPUs and 1.12 on 64, each within about 16% | | |
| `phased --seed 31415 --case-count 8`, and `ebits --cases 0 1` | Equal pairs in every case | | |

Planning the reference circuit took 12.7, 12.8 and 13.3 CPU seconds before, and 14.1, 14.9 and 12.7 after, alternately on a busy machine. A profile showed an
idle search for undeclared checks. Without it, one profile each gave 15.0 and 15.1 s. The benchmarks' own planning times rose by 19 to 36%, but those runs were not alternated, and the machine's load had risen.
