# OpenQASM 3's `rx(1/2*pi)` was imported as the identity

**Found by** a tester (a model).

**Cause.** Version 3 specifies integer division, and `qiskit.qasm3.loads` gives the angle 0 too. But `qiskit.qasm2.loads` gives pi/2,
Cirq's parser divides exactly, and copies of `stdgates.inc` define `s` as `pow(1/2) @ z`. The text has two readings in practice.

**Fix.** An angle, an exponent or a `float` that depends on a rounded quotient is refused with its line. Indices, integer constants and
the operands of `%` still round, since they have no other reading. Version 2 divides exactly, as before.

**Test.** `tests/circuit/test_qasm_semantics.py`: `test_statement_without_one_meaning_is_refused_with_its_line`.

**Cost.** A program that means the rounding must assign the quotient to a `const int`.
