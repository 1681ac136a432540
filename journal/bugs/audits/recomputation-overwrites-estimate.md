# An estimate that ran again after an upgrade overwrote its published figures

**Found by** a tester (a model). A tighter request was unfinished at the upgrade. One estimate of 2.5e-2 became a `conflict` without figures,
because the new engine's rate differs from the old counts. Another was replaced by one that cannot be ranked, and the table lost its winner.

**Cause.** The earlier figures stayed only if the new runs were refused, failed or cancelled. No later engine can compute them again.

**Fix.** They stay in `own_plan_estimate`, which rankings, fits and merges use. If the new runs end without figures, the estimate is `failed`
and keeps the earlier ones in place. Stopping such an estimate at the upgrade would be simpler, but unfinished estimates are promised to run again.

**Test.** `tests/ledger/test_upgrades.py`: `test_a_recomputed_estimate_keeps_the_figures_of_the_sampled_plan`, and
`tests/analysis/test_merging.py`: `test_estimate_from_before_an_upgrade_stays_the_rate`.

**Cost.** One more field in such estimates.
