# Annotated Clifford gates of Qiskit's library were refused

**Found by** a tester (a model). The inverse and the powers of `DiagonalGate`, `UCGate`, `UCRZGate` and `GraphStateGate` were refused. An annotated plain `Instruction` could raise an exception of Qiskit.

**Cause.** Their definitions hold instructions that are no gates, and Qiskit cannot invert `GraphStateGate`.

**Fix.** The importer gives the transpiler their definitions as plain gates, as it does for a user's gates.

**Cost.** None.

**Test.** `test_modifiers_apply_to_library_gates_that_the_transpiler_cannot_modify`
