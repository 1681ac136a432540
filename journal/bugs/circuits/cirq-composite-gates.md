# A composite Cirq gate on one or two qubits lost its gates

**Found by** a tester (a model). A gate that decomposes into three CNOTs across two QPUs took 1 ebit, and one of two CNOTs took none.

**Cause.** Every unitary on at most two qubits was read from its matrix, because Cirq's own gates decompose too.

**Fix.** A gate whose decomposition is not Cirq's own is read from it, also under tags, controls and `cirq.inverse`, as is a
subcircuit. The matrix is used only if the parts are not Clifford. Conversely, Qiskit's controlled form of a single-qubit gate is
now read from its matrix, since its definition can spend two CX on one. A NumPy `invert_mask` and a gate whose `hash` raises no
longer end in a `TypeError`. The review also found that a user's gate named `h` became the library's under an annotated Qiskit
modifier; it is now renamed before synthesis.

**Test.** `tests/circuit/test_composite_gates.py`.
