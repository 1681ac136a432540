# The order of a layer's gates changes the default plan's rate

**Found.** By the `shuffle` benchmark: a factor of 1.6.

**Cause.** Qubit indices no longer matter, but annealing and the reuse of data slots follow the order of the gates.

**Tried.** Shuffling only the gates spread the predictions by under 3% at distances 5 and 7 on four QPUs, and by 1.19,
1.03 and 1.38 times at distances 7, 9 and 11 on nearly full QPUs at effort 0.2. [More free slots](../../planner-scatter.md)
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
The first row also had [another bug](measured-objective-vanishes.md), whose fix lowered it 4 to 7 times.

A second trial, `experiments/sorted_layers.py`, sorted the layers only for the search. Each gate's QPU was then routed in the input's order,
which plan files and stored plans refer to. Predictions in units of 1e-4, over the generated order and four shuffles, on nearly full QPUs at effort 0.2:

| Rotated memory | Objective | Input's order | Sorted for the search |
|---|---|---|---|
| X, distance 11 | `accuracy` | 4.0 to 5.6 | 4.1 to 4.7 |
| X, distance 13 | `accuracy` | 1.9 to 2.2 | 2.1 to 2.5 |
| X, distance 15 | `accuracy` | 1.20 to 1.25 | 1.20 to 1.63 |
| X, distance 11 | `measured` | 2.3 to 3.3 | 2.3 to 2.7 |
| Z, distance 11 | `measured` | 0.41 to 0.61 | 0.39 to 0.57 |
| X, distance 13 | `measured` | 0.94 to 5.1 | 2.5 to 5.2 |

Five more circuits spread by at most 6% either way. In the case that was traced, all orders now had the same finalists, but different pair counts: the router
gives a contested slot to the gate that comes first. So there are two causes, and the pilot no longer ran the plan that was used. The main job's default
plans kept their X plus Z predictions, but its `state` plan on 40 QPUs got 2.7 times worse. The trial was not kept. Running the sorted
order too would change the meaning of a plan file's gate numbers, and would still fix one arbitrary outcome.

**Still open.** Expected to fail: `test_order_of_gates_within_a_layer_does_not_change_the_rate`.
