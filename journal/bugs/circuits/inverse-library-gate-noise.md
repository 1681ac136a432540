# The inverse of `iswap` had the noise of six gates

**Found by** a tester (a model), with `circuit.inverse()`. Inverting every two-qubit library gate in every way showed the same for
`dcx`, and for `inv @` or `pow(-1) @` of an exported definition such as `ecr`.

**Cause.** Qiskit has no class for the inverses of `iswap` and `dcx`, so it returns a plain gate with the inverted body. A defined
gate runs as its body.

**Fix.** An object with that name and exactly that body is one gate. In OpenQASM, each `_dg` or `inv @` of an exported name
inverts the library matrix that the definition must have.

**Test.** `tests/circuit/test_gate_parts.py`: the tests with `inverse` in their names.

**Cost.** Such circuits get another digest, so their earlier results are not reused.
