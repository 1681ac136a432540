# A rounded quotient in `gphase` was accepted in a loop of a gate

**Found by** a tester (a model). `ctrl @` of such a gate with `gphase(1/2*pi)` ran as the identity.

**Cause.** The check tested the innermost scope, and a loop has its own.

**Fix.** It tests whether the statement is added to a gate's circuit.

**Test.** A case of the refusals in `tests/circuit/test_qasm_semantics.py`.

**Cost.** None.
