# Two equal Cirq gates with different matrices got one conversion

**Found by** a tester (a model). Two controlled `PhasedXZGate`s gave outcome 0 for 1.

**Cause.** The cache trusted `==`, which ignores a global phase that a control makes relative.

**Fix.** The key also has the gate's `repr`. A key of the matrix was rejected, because a composite gate's matrix costs as much as its conversion.

**Cost.** One `repr` for each operation.

**Test.** `test_equal_cirq_gates_with_different_matrices_are_converted_separately`
