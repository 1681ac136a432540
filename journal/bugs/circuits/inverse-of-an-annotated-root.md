# The inverse of an annotated root imported as the root

**Found by** a tester (a model). 15 of about 1,900 random Qiskit gates with modifiers differed from `Operator`.

**Cause.** Qiskit's synthesis multiplies all powers and inverts first, which changes the branch of a root.

**Fix.** An annotated operation with a fractional power is read from its matrix.

**Cost.** It may have at most 5 qubits.

**Test.** `test_modifiers_around_a_root_apply_in_their_order`
