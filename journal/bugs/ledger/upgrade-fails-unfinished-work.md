# An engine upgrade failed unfinished work, and a request erased finished estimates

The first was a documented limit. Model testers found the second: after an upgrade, `qpunet estimate` turned a
completed estimate into `failed`, and a repetition erased its figures. A request that the estimate already met judged the
former estimator's runs by the new rules, which changed 10 of 12 intervals.

Cause: the new engine cannot continue the former one's plan, and the ledger could not replace counts. The request
ignored the plan's engine version.

Fix: `SetEngineVersion` starts a hidden replacement (`ledger/replacements.py`). A half-run configuration shows its former
counts until that completes, and then gets all new ones at once. For an unfinished estimate of a sampled configuration
only the estimate is replaced, because finished counts must stay; its `reason` names both engines. Replacing those counts too
would have changed a `completed` result. Entries below version 4 apply as before, since hosts replay stored logs. A request
for estimates skips ended configurations of another engine, and gets 409 if no other needs one.

Tests: `tests/ledger/test_upgrades.py` and `tests/deployment/test_engine_upgrade.py`.

Cost: the committed shots of half-run configurations run again. A former engine's samples still cannot be replayed.
