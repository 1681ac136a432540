# The fault tests' deadlines excused a cluster that idles

**Found by** a [reviewer](../../control-check-0.5.0.md) (a model), by reading.

**Symptom.** A sweep with an estimate of 39 runs passed after up to 500 s, even if the cluster did nothing between its runs. A worker that was starved for that long passed too.

**Cause.** Each committed run added 10 s to the [deadline](fixed-timeouts-on-cpu-bound-work.md), and clients cannot tell idling from a lack of CPU time.

**Fix.** Every 3 s the harness looks for a subprocess of its cluster that runs or waits for a core. A wait now also ends after 120 s without one, whatever its steps.
Deadlines can only be earlier than before. The step `expire` and its neighbours computed for 52 of their 100 s at a load of 70.

**Remains.** `faults observe` cannot see a remote cluster's processes, so its deadlines count steps alone. Another sweep's computing counts as busy.

**Test.** `test_steps_do_not_excuse_a_cluster_that_idles` in `tests/faults/test_liveness.py`.
