# A blocked estimate kept its core from other users

**Found by** a tester (a model). On one core, another user kept 2 to 7% of their rate while the core was idle.

**Cause.** A subprocess with priority claimed at least one core until it had used its CPU time, which a sleeping one never does.

**Fix.** It claims only its runnable threads. One that runs uses up its priority, so no limit on wall time is needed.

**Test.** `tests/gangs/test_blocked_priority.py`.

**Cost.** A first compilation that waits for its disk loses its claim for up to 40 ms.
