# A controlled user gate of Cirq got another unitary

**Found by** a tester (a model). A gate X that decomposes into `rx(pi)` became, under a control, CX with an extra phase gate.

**Cause.** A decomposition may omit a global phase, which a control makes a relative one. The importer never compared the parts
with the matrix.

**Fix.** A composite gate whose parts differ from its matrix is read from the matrix, as Cirq's simulator does.

**Test.** `tests/circuit/test_composite_gates.py`: `test_controlled_cirq_gate_keeps_the_phase_that_its_decomposition_omits`.

**Cost.** Two matrices for each distinct composite gate. Not timed.
