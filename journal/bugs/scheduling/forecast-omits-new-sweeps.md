# Forecasts omitted the sweeps that had no cost yet

**Found by** a tester (a model), with a script that makes a dry run before each of six submissions.

**Symptom.** The fourth dry run said 9 s, and that sweep's first forecast 36 s.

**Cause.** Costs are updated twice a second. A request computed only the missing costs of the sweeps that it named, and a dry run none.
The others got the mean cost, which is 0 on an idle cluster and after an election.

**Fix.** A request that lacks a cost, and every dry run, computes the missing costs of all sweeps, within the same 50 ms as before.

**Test.** `test_earlier_sweeps_count_before_the_first_periodic_update`.
