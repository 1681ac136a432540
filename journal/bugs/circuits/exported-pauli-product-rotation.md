# Qiskit's export of a Pauli product rotation was refused

**Found by** a tester (a model). The message named a missing attribute `_pauli_z`.

**Cause.** Qiskit's circuits take any gate named `pauli_product_rotation` for that class, also one that its own parser has defined.

**Fix.** The importer renames it before parsing.

**Cost.** None.

**Test.** `test_exported_pauli_product_rotation_imports`
