# `ctrl @ x` was refused if the program defined `x`

**Found by** a tester (a model). 0.3.0 read `gate x a { U(pi, 0, pi) a; }` under a control as CX.

**Cause.** The exception for `ctrl @ U(pi, 0, pi)` applied only to a direct call.

**Fix.** It also applies to a gate whose whole body is that call. A body with `gphase` is still refused, since it depends on the
convention.

**Test.** `tests/circuit/test_qasm_semantics.py`: `test_statement_has_its_specified_meaning`.

**Cost.** None.
