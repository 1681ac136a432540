# The schedule ignored the queue for `max_parallel_attempts`

**Found by** a tester (a model). With one attempt at a time, 40 Bell pairs had error rates of 0.0031, 0.0096 and 0.0207 on 1, 4 and
40 communication qubits.

**Cause.** The list schedule knew only the pools of communication qubits, so qubits were reset as if all of them attempted at once.

**Fix.** `_create_slots` adds each attempt capacity that limits a QPU as a further pool. The rates are now 0.0031, 0.0030 and
0.0031.

**Test.** `test_qubits_are_not_reset_before_the_queue_for_parallel_attempts`.

**Cost.** Engine 5.
