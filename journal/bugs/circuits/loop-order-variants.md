# Three kinds of loops had their results in a wrong order

**Found by** a tester (a model). A loop with half a round outside it came bit by bit, transpiled unrolled loops were split at the wrong bit,
and Cirq's key `data` preceded `0:syndrome`.

**Cause.** The enclosing loops were compared record by record. A transpiler's order counted as evidence of a boundary. Repetition IDs were removed before sorting.

**Fix.** Bits are grouped by their record count and their set of loops. Unless the circuit runs in exactly the resulting order, all evidence must give
one answer, or it is refused. A numeric repetition ID sorts as 0, and other IDs as they are.

**Test.** `tests/circuit/test_result_order.py`, from `test_half_rounds_outside_a_loop_share_its_rounds` on.

**Cost.** More transpiled circuits that overwrite bits are refused, as are unrolled one-qubit loops that look the same.
