# The order of a layer's gates changes the default plan's rate

**Found.** By the `shuffle` benchmark: a factor of 1.6.

**Cause.** Qubit indices no longer matter, but annealing and the reuse of data slots follow the order of the gates.

**Tried.** Shuffling only the gates spread the predictions by under 3% at distances 5 and 7 on four QPUs, and by 1.19,
1.03 and 1.38 times at distances 7, 9 and 11 on nearly full QPUs at effort 0.2. [More free slots](planner-scatter.md)
narrow the spread but make the usual plan worse.

A trial sorted each layer of the input by the planner's own qubit numbers. Predictions on nearly full QPUs, at effort 0.2:

| Circuit | As generated | Four shuffles | Two shuffles, then sorted |
|---|---|---|---|
| Rotated memory, distance 11 | 1.06e-3 | 1.06e-3 to 1.68e-3 | 1.62e-3 |
| Rotated memory, distance 7 | 4.5e-5 | 4.1e-5 to 4.2e-5 | 4.4e-5 |
| Unrotated memory, distance 7 | 5.6e-5 | 5.6e-5 to 5.7e-5 | 5.6e-5 |
| Toric code, distance 6 | 1.21e-3 | 1.23e-3 to 1.25e-3 | 1.24e-3 |
| Lattice surgery, distance 5 | 3.5e-3 | 2.8e-3 to 3.3e-3 | 3.5e-3 |

Sorting removes the spread, but only by fixing one arbitrary outcome, which made the first circuit 1.5 times worse. It was not kept.
Plans with equal pair counts agreed within 4%: the spread comes from the local minimum that the search reaches, and only a better search
narrows it.

**Still open.** Expected to fail: `test_order_of_gates_within_a_layer_does_not_change_the_rate`.
