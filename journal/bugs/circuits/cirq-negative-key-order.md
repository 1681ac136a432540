# Cirq's default keys were misordered for negative coordinates

**Found by** a tester (a model). `LineQubit.range(-2, 2)` was reported as 0, 1, -1, -2.

**Cause.** The sort key left the minus sign in its text part.

**Fix.** A hyphen is a sign at the start of a key, and after an opening bracket, a comma or a space.

**Test.** `tests/circuit/test_result_order.py`: `test_cirq_keys_have_a_sign_only_in_coordinates`.

**Cost.** None.
