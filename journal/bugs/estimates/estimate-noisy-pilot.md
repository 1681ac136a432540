# One noisy pilot refused an ordinary estimate, or dismissed a stratum

**Found by** a tester (a model): a distance-7 surface code was refused for "a rarely late pair". The dismissal was a model's lead, and was reproduced only with a planted error.

**Cause.** One population of 64 timelines decided. It mixes badly where several pairs must be late: pilots of one rule gave 4e-10 to 6e-5, or died out.
The refusal also assumed that every such shot fails.

**Fix.** A dismissal needs three pilots. One that dies out is repeated with up to 16 times the timelines, and is judged by the path bounds or a sample at the longest waits:
timelines that add under 1% to the rate need no stratum. Retrying with more moves did not complete the case, and would accept levels that most runs do not survive.
So after a population has died out, 5 of 12 must survive.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_surface_code_with_minor_late_pairs_is_not_refused` and `test_one_low_pilot_dismisses_no_stratum`.

**Cost.** Two more pilots for each negligible rule. The estimator's version is 5.
