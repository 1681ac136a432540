# An upgrade erased an estimate that the new engine refused

**Found by** a tester (a model). A tighter estimate was unfinished at an upgrade, and the new engine refused its budget. The 12 published
runs became 0.

**Cause.** The original adopted its replacement's estimate in every final state.

**Fix.** If the replacement is refused, fails or is cancelled, the original ends in that state and keeps its figures.

**Test.** `tests/ledger/test_upgrades.py`: `test_an_estimate_keeps_its_figures_if_the_new_engine_cannot_run_it`.
