# A remote gate held a preparation at the start of the shot

**Found by** a tester (a model). Two circuits had 9 and 15 times the errors of their controls.

**Cause.** A request whose qubits were discarded never started late, and pulled its local predecessors along. A local gate after a
remote one was no preparation, so it ran on that gate's clock.

**Fix.** An unused request starts as late as the used preparations before it. A local task stays a preparation after a fresh remote
task.

**Test.** `test_unused_remote_gate_does_not_hold_back_a_preparation` and `test_preparation_after_a_remote_gate_runs_just_in_time`.
