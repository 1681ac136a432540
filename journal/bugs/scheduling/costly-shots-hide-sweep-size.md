# A small sweep waits behind one with costly shots (open)

**Found by** a tester (a model), first in a random simulation and then on a real host. A sweep of about 25 CPU seconds got one batch in 140 s behind its user's sweep of 2,000 CPU seconds,
whose plug-in needs 20 ms for a shot. With the same work in 100 times the shots, it completed in 50 s.

**Cause.** `UserQueue.update_indices` counts at most `UNMEASURED_SHOT_SECONDS` for a shot, even after a measurement. The first sweep thus counted as 100 s.

**Tried.** Removing that limit passes the test. But sweeps without a measurement then seem far smaller than an equal one with costly shots, and run beside it.
With 30 equal sweeps at 60 ms a shot on 4 simulated machines, the second one ended after 1,445 s instead of 902 s. Forecasts read the same sizes.
A fix must also raise the size of the unmeasured sweeps, in the scheduler and in dry runs.

**Test.** `test_a_sweep_with_a_hundredth_of_the_first_ones_work_runs_beside_it`, an expected failure
