# Qubits were reset at the start of the shot

**Found.** By a tester, a model. A Bell pair that is prepared after 200 remote gates had 320 times the errors on a
faster link. Reading the code gave two more triggers: a fresh qubit whose first gate is remote, and a reset after a
measurement that was still pending.

**Cause.** A pending chain that was longer than the tolerance, or that preceded a request, ran as soon as its own inputs
allowed. That was clock 0, and postponing moves a task only within its clock.

**Fix.** A preparation stays pending until its use. It joins that block if the delay is tolerable, and otherwise gets a
clock that also waits for the latest clock which is expected early enough, also through a queue of requests. Up to a
protocol time of it may precede its clock, which is known that long ahead. Ending it exactly at its use would need a
later draw. Assuming that the last pair takes its mean time would defeat prefetching, so it is assumed to take none.

**Test.** `test_qubit_is_reset_at_most_one_pair_before_its_preparation_must_start` and
`test_long_preparation_does_not_wait_through_a_queue_of_requests`.

**Cost.** One more step for a remote gate on a fresh qubit. [The figures](block-delays-add-up.md) include it.
