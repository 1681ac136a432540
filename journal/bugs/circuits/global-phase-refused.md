# `gphase(1/2)` was refused

**Found by** a tester (a model).

**Cause.** Every angle with a rounded quotient was refused, although a global phase has no effect.

**Fix.** It is accepted without a modifier and outside gate definitions, where no control can make it observable.

**Test.** `tests/circuit/test_qasm_semantics.py`: `test_dialect_has_its_vendors_meaning`.
