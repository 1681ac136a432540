# A Qiskit evolution ran as one Trotter step

**Found by** a tester (a model). ZZ + XI + IX at pi/2 gave `11` in every shot, for a true 0.555.

**Cause.** The importer trusted the gate's definition, which is approximate.

**Fix.** An evolution whose terms do not commute is converted from its matrix, or refused above five qubits.

**Cost.** None.

**Test.** `test_evolution_is_not_replaced_by_a_clifford_trotter_step`

**A second tester** (a model) found an `IndexError` for zero coefficients, and 8 s to refuse one wide projector. Fewer than two terms are no longer tested.
