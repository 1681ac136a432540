# Two loops that measured into one register shared rounds

**Found by** a developer (a model), as the remainder of [an earlier fix](overlapping-loops-order.md). A tester (a model) showed the same
with a loop into two registers, and with a register that two loops share.

**Cause.** The importers discarded the loops, and guessed them back from the bits. Where a boundary could lie at several bits, they took the last.

**Fix.** `importers/rounds.py` knows the `for` loops and subcircuits that enclose each record. Bits share rounds only if the same loops
overwrite them. In unrolled code, two bits of one qubit that are not written alternately prove a boundary between them. It is taken where the registers,
the order of execution or these constraints alone leave one position. Otherwise the circuit is refused.
Cirq's repetition IDs are not sorted as part of a key, which gave `0:a 0:b 1:a 1:b` for two loops.

Unrolled measurements of different qubits still share rounds. Separating them by their order was rejected: Cirq's insertion strategy and a
transpiler can turn `a b a b` into `a a b b`, so the layout would depend on the depth of the gates.

Of 400 random unrolled repetition-code circuits with 2 or 3 loops, 34 were misordered, both as written and transpiled. Now none is.

**Test.** `tests/circuit/test_result_order.py`: `test_separate_for_loops_never_share_rounds` and the tests around it.

**Cost.** 17 of those 400 are refused after transpilation, all with different loops in one register.
