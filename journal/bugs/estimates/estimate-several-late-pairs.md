# Estimates missed failures that need several late pairs

**Found by** a tester (a model). Each third of a repetition code waited for its own rarely late pair. Estimates were `completed` with
4e-15 for 1.8e-12 and 3e-20 for 3.7e-15. A rate of 2.5e-5 was refused as "probably 0".

**Cause.** The pilot stopped raising the noise once each fault was saturated in *some* timeline, long before typical shots failed. It
then dropped the stratum. No stratum held two late pairs at once, and the search ended silently after three steps.

**Fix.** Saturation is judged by each fault's median over timelines. A stratum stays even if its pilot sees no failure. Each stratum is
followed by one that needs more late pairs than 90% of its sampled timelines have. The search ends only if it finds no further wait or
the probability is negligible, and refuses after 16 steps.

**What failed.** The longer search refused ordinary surface codes of distance 15, where a few unimportant faults wait rarely and a population
has only 64 timelines. The old search had refused some of those too. Waits that make no path length 3 times likelier, even at their
longest and all at once, now get no stratum. The pilot also draws again if a population dies out by chance. Requiring more late
pairs than *any* sampled timeline has skipped from two to four, and so missed the three that a test needs.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_several_late_pairs_are_found` and
`test_unfinished_search_for_late_pairs_is_refused`.

**Cost.** Each number of late pairs adds a stratum, and seconds to each run. A stratum with under 2% of the rate uses only 64 timelines.

## A small code with fast-ageing pairs was refused

**Found** among the cases of the estimator's benchmark: release 0.4 completed a toric code of distance 5 that later pilots refused.

**Cause.** Five late pairs at once had a probability of 1e-3 at the first level already, so most populations of 1,024 timelines had no survivor.

**Fix.** The first level is an independent sample, so a large population goes on drawing until 8 timelines pass, or 32 times. It stops before the ninth survivor, which keeps the share unbiased.

**Test.** `test_toric_code_with_ageing_pairs_is_not_refused` with 16 pilots, and `test_share_of_a_rare_first_level_is_unbiased`.

**Cost.** Those pilots take 2 to 92 CPU seconds. A level that nothing can pass takes 32 times the draws, once a population has died out.
