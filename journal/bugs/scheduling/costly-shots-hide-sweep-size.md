
**Fix.** A measured shot counts in full. An unmeasured one counts as one of the user's first sweep, and at least 1 ms (`SweepQueue.estimate_size_seconds`).
Forecasts and dry runs use the same function. The smallest measured and the smallest unmeasured sweep are both candidates, so no sweep is sorted again when the first one's cost changes.

**Tests.** `test_a_sweep_with_a_hundredth_of_the_first_ones_work_runs_beside_it` and `test_equal_sweeps_with_costly_shots_run_one_after_another`

A related report, of a 30 s sweep that took 1,270 s beside its user's batches of 500 s, did not repeat in the tests' simulation. It took 9 to 32 s there, before and after this fix.
