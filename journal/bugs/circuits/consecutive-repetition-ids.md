# Cirq loops with consecutive repetition IDs came in reverse

**Found by** a tester (a model). The keys `0:z`, `1:z`, `2:x` and `3:x` gave the results of `x` first.

**Cause.** Every numeric repetition ID sorted as 0.

**Fix.** It sorts as the lowest numeric ID of its own subcircuit.

**Test.** `tests/circuit/test_result_order.py`: `test_consecutive_repetition_ids_keep_the_order_of_their_loops`.

**Cost.** None known.
