# A QPU without a route refused a feasible job

**Found.** It was a documented limit.

**Cause.** A finite `max_imbalance` gives every QPU qubits, whether or not pairs can reach it.

**Fix.** After a refusal, the planner tries again on QPUs that all have routes between them, if there are at least two
and the circuit fits. One QPU does not count, since that would silently simulate an uncut circuit.

**Test.** `test_qpus_without_a_route_stay_empty_if_the_circuit_needs_none_of_them`.

**Cost.** Such a configuration is searched twice.
