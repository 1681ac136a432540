# An imported gate without a name in Stim got the noise and time of several gates

**Found by** a tester (a model). With `circuit.noise`, 20 `ecr` gates gave 2.4 times the errors of 20 `cx` gates, and `if (c == 0) x` got a gate's noise and time.

**Cause.** The importers wrote such a gate as controlled Paulis and one-qubit gates, and a condition's constant term as a plain Pauli. Each line counted as a physical gate.

**Fix.** They write one two-qubit gate of the same class. The one-qubit gates and the constant term have the tag `[gate_part]`, which removes their time and noise.

**Test.** `tests/circuit/test_gate_parts.py`.

**Cost.** Such circuits convert to other text, so their earlier results are not reused.
