# A wide `cirq.ParallelGate` exhausted the client's memory

**Found by** a tester (a model). A user's one-qubit gate on 17 qubits in parallel raised `MemoryError`.

**Cause.** The check for a phase that a decomposition omits built the whole matrix of any gate with a `sub_gate`.

**Fix.** Above 5 qubits, only a controlled gate is compared, and not if it controls a `ParallelGate`. Each copy is compared after
the decomposition. A user's gate with its own matrix and many controls still builds the whole matrix.

**Test.** `tests/circuit/test_composite_gates.py`: `test_wide_parallel_cirq_gate_is_converted_without_its_matrix`.
