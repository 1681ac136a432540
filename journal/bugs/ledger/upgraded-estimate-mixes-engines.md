# After an upgrade, a new engine's estimate was the rate of an old engine's result

**Found by** a tester (a model). A cut with 198 errors in 20,000 shots had a `completed` estimate of half that rate, and beat itself.

**Cause.** An estimate that an upgrade interrupts runs again on a hidden plan. It was checked only against that plan's counts, and only the
text of its `reason` said so.

**Fix.** It has `has_other_plan`, and no ranking, fit or merge uses it as the result's rate. It is also checked against the counts that
it is shown with.

**Test.** `tests/ledger/test_upgrades.py`: `test_an_unfinished_estimate_runs_on_the_new_engine`, and
`tests/analysis/test_merging.py`: `test_estimate_of_another_engine_than_its_counts_is_not_their_rate`.

**Cost.** Ranking such estimates needs `qpunet rerun`.
