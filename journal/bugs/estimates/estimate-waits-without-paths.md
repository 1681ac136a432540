# Estimates ignored rare waits of a code without planted paths

**Found by** a tester (a model). A repetition code of distance 71 waited for a rarely late pair, beside two small codes. Its rate is 1.2e-6,
and the estimate was `completed` with 4e-12. A Golay code on a reliable link gave 6e-10, against 14 errors in 2.1e6 sampled shots.

**Cause.** If any code had planted paths, their bounds decided whether a wait matters, also for faults on none of those paths.

**Fix.** `_find_unbounded_faults` marks the codes that flip an observable and share no detector with a planted path. Path bounds no longer
dismiss their waits, which are judged fault by fault. The two estimates are now 1.0e-6 to 1.6e-6 and 4.4e-6 to 5.3e-6.
A fault that shares a detector with a planted path is still judged by path bounds.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_wait_of_a_code_without_planted_paths_gets_a_stratum`.

**Cost.** Such circuits get more strata. The pilot searches the path graph twice for each step; that time was not measured.
