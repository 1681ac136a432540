# Consecutive loops were interleaved if the second began with a new qubit

**Found by** a tester (a model). Two rounds of `a = measure q[1:2]` and two of `b = measure q` put `b[0]` inside the rounds of `a`.

**Cause.** A group of bits ended only at the first bit whose qubit repeats, and kept the later loop's earlier bits.

**Fix.** The bits of that bit's register or Cirq key move to the later loop. The order of the records cannot decide, since a
transpiler may reorder measurements of different qubits. Loops whose boundary is not that of such a register needed
[a later fix](loops-in-one-register.md).

**Test.** `tests/circuit/test_result_order.py`: `test_later_loop_that_starts_with_a_new_qubit_shares_no_round`.
