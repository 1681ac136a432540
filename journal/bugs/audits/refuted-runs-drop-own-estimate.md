# Refuted runs erased the estimate of the sampled plan

**Found by** a tester (a model), by reading. A test of the state machine confirmed it.

**Cause.** After an upgrade, an estimate from a new plan keeps the former figures as `own_plan_estimate`. If a host then refuted a worker's
published run, the estimate restarted with an empty document. No machine can compute the former figures again.

**Fix.** The restart keeps `own_plan_estimate`, which the refuted runs had no part in.

**Test.** `tests/ledger/test_upgrades.py`: `test_refuted_runs_of_another_plan_keep_the_figures_of_the_sampled_one`.
