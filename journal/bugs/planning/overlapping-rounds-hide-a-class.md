# `accuracy` lost a basis of subsystem codes

**Found by** a tester (a model), on a Bacon-Shor code whose rounds of `MPP` have no instruction between them. Variants of that circuit then showed a second cause:
the gauge-fixing schedules `XZZ` and `XXZ` kept one of two classes, and `XXZZ` none.

**Cause.** Stabilizers are the flows before and after a window, which is one range of records. A check whose first or last measurement lies inside it has an open boundary in time, so its class counts as unprotected.

1. Sorting a layer of disjoint products mixed the end of one round with the start of the next.
2. If some checks repeat before others begin, the window starts at the first repetition, which is too early.

**Fix.** Sorting ends a run where a measured product repeats one of its round. While a flow is exposed, stabilizers are also sought in 2, 4, 8 and 16 rounds at each end. That counts only if more flows are then protected,
because it takes an early logical measurement for a stabilizer.

| Attempt, on 384 Bacon-Shor memories | Outcome |
|---|---|
| Only the narrower windows | Two classes from 3 rounds on, but some at a lower distance, and some without a graph |
| The same, also when they protect as many flows | Every class, but more models without a graph, also with separated rounds |
| Only the end of a run | Equal classes and distances with and without a separator. The gauge-fixing schedules still fail. |
| Both (chosen) | Both classes in all, and in 42 memories with 7 schedules |

**Test.** `tests/planner/test_planning_circuit.py`: `test_adjacent_rounds_of_products_keep_both_classes` and `test_checks_that_repeat_before_others_begin_keep_both_classes`.

**Cost.** 18 generated circuits, among them the distance-31 memory, keep their planning circuits bit for bit. A circuit with a flow that nothing protects takes longer: 0.23 s for 0.09 s on a repetition code of distance 201, in one run.
