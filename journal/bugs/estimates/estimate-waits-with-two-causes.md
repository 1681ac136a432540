# Estimates missed one cause of a wait that has two

**Found by** a model, from a tester's (a model's) lead on heavy-tailed runs with two-level purification. A code that waits for a slow link's late pair
or a reliable link's retry had runs of 3.9e-15 for a rate of 1.3e-6. With two-level purification, 40 samples of a stratum ranged from 0.8e-6 to 48e-6.

**Cause.** Stretching lengthens the reliable link's fixed time too, which then hides the other link's late pairs. And of two strata with the same timelines,
that with the lower pilot counted them all, so the levels that reached them worse were used.

**Fix.** The pilot also probes the tail of the draws. Levels that multiply all draws replace stretched ones that few timelines pass. A stratum of retries
has only the waits that retries cause. Where two kinds overlap, the one that finds more, or else has smaller steps, comes first.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_wait_for_a_late_pair_or_a_retry_counts_both_causes` and
`test_runs_with_two_level_purification_have_no_heavy_tail`.
