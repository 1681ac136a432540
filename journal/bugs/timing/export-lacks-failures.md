# An export had independent erasures for a QPU's failure

**Found.** It was a stated limit, and a tester, a model, measured it. Five idle qubits had a logical error rate of 5.0e-3, and Stim on the export 2.5e-6.

**Cause.** Stim has no channel that erases many qubits together.

**Fix.** The export is refused if a QPU that can fail has waits on more than one qubit. A decoder's model keeps the independent erasures, which changes no sampled shot.

**Cost.** Such configurations cannot be exported. **Test.** `test_export_is_refused_if_a_failure_erases_several_qubits`.
