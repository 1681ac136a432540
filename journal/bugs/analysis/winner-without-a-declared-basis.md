# A file of one basis had a winner

**Found by** a tester (a model). For a Z memory as a `stim.Circuit`, the winner had twice the errors of the other cut in X plus Z.

**Cause.** The earlier fix relied on `circuit.basis`, which only generators and some file names give.

**Fix.** The applied objective is `accuracy` only if the circuit leaves a logical class unmeasured, so the ranking takes that as evidence of another basis. A repetition code has no such class, and its applied objective is now `measured`. A table without any `accuracy` plan, such as one of plan files, still needs `circuit.basis`.

**Cost.** None. No plan changes.

**Test.** `test_memory_without_a_declared_basis_has_no_winner`
