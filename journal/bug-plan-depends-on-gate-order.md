# The order of a layer's gates changes the default plan's rate

**Found.** By the `shuffle` benchmark: a factor of 1.6.

**Cause.** Qubit indices no longer matter, but annealing and the reuse of data slots follow the order of the gates.

**Tried.** Shuffling only the gates spread the predictions by under 3% at distances 5 and 7 on four QPUs, and by 1.19,
1.03 and 1.38 times at distances 7, 9 and 11 on nearly full QPUs at effort 0.2. [More free slots](planner-scatter.md)
narrow the spread but make the usual plan worse. A canonical order of commuting gates would have to reach the router,
the protocols and plan files, and was not built.

**Still open.** Expected to fail: `test_order_of_gates_within_a_layer_does_not_change_the_rate`.
