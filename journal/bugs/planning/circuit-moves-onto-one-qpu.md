# The default plan moved a whole circuit onto one QPU

**Found by** a tester (a model), who ran a distance-3 lattice surgery on two QPUs. `solve` said that a link of fidelity 0.5 suffices,
and the result showed two QPUs with 21 and 20 qubits.

**Cause.** `max_imbalance` limited only the first placement. An assignment gives a qubit's QPU only at its gates, and the router resets an ancilla
where its next gate runs. With the ancillas on one QPU and the data on the other, no ancilla ever returned.

**Fix.** Refinement prices each QPU's mean load above its limit, and routing cancels the visits that still exceed it
([decision](../../planner-loads.md)). Results give `mean_qubit_count` for each QPU.

**Test.** `tests/planner/test_loads.py`.

**Cost.** See the decision's table. Plans of `remote_gate = "state"` on QPUs of under ten qubits lose most, because they had exceeded the limit most.
