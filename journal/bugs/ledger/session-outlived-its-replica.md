# A batch that ended during a reload of the replica crashed the agent

**Found by** a tester (a model). Deleting the `ledger` directory of a computing leader ended its agent with an `AssertionError`.
The watchdog restarted it, and nothing was lost.

**Cause.** A reload replaced the state at once, but subscribers heard of it only after a probe of the disk. Meanwhile sessions, the
scheduler and the result caches used the empty state with what they knew of the old one. Installing a snapshot had a shorter gap.

**Fix.** The replica notifies subscribers in the step that replaces the state, so every session is closed before another task runs.
A check for missing rows in each reader would have missed a state of another history that has the rows. HTTP reads compare the
state before and after themselves already.

**Test.** `tests/scheduler/test_replica_reload.py`.

**Cost.** None.
