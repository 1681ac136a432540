# The order of a barrier's targets changed the result

**Found by** a tester (a model). With `tick_barrier = "qpu"`, a rate was 3e-5 or 0.047, depending on a barrier's first target.

**Cause.** The barrier's task belonged to that target's QPU, so only that QPU's `TICK` waited for it, and it waited only for that
one.

**Fix.** The barrier waits for the last `TICK` of every target's QPU, and is followed by an empty task on each.

**Test.** `test_barrier_and_tick_wait_for_each_other_on_every_qpu`.
