# A larger code hid the failures of shots with a late pair

**Found by** a tester (a model). A distance-3 code that waits for a late pair, beside a code of distance 41, was `completed` at about 7e-14
for an exact 3.9e-13, and with a rarer pair at 2e-17 for 4.5e-13. The [fix for late pairs](estimate-late-pair.md) caused it, so no release has it.

**Cause.** Planted paths, listed chains and code modes counted no late shot. That left plain splitting, which starts where only the large code fails.

**Fix.** Each kind of late pair is a stratum of timelines. It gets the whole pilot and all parts of a run, for the mean intensities of its own
timelines. A run adds the strata, weighted by their probabilities.

**Test.** `tests/estimation/test_hidden_modes.py`: `test_large_code_hides_no_failures_of_shots_with_a_late_pair`.

**Cost.** Each late stratum adds a path graph, a search for chains and planting, and its pilot has its own limit on CPU time.
