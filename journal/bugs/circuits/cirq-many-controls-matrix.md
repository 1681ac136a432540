# A user's Cirq gate with many controls built its whole matrix

**Found by** a developer (a model), by reading. With 16 controls the importer asked for 256 GiB.

**Cause.** The check for a phase that the decomposition omits compared the matrices of the whole operation.

**Fix.** Under three controls with fixed values only the identity is Clifford, so further controls change nothing and are dropped before
Cirq decomposes the gate. A wide operation's phase is compared under one control.

**Test.** `tests/circuit/test_composite_gates.py`: `test_cirq_gate_with_many_controls_is_refused_without_its_matrix`.

**Cost.** An operation on over 5 qubits with several controls is refused if its gate's decomposition omits a phase.
