# `run` restarted a cancelled estimate at its full precision

**Found by** a tester (a model). An estimate that was cancelled at 1.05 was requested at 1.01, which another configuration had reached.

**Cause.** One request covered the whole sweep, with the tightest precision.

**Fix.** The request takes `indices`, and `run` gives each configuration its own precision. The loosest for all would have widened completed intervals.

**Test.** `tests/cli/test_repeated_run.py`: `test_each_estimate_is_repeated_with_its_own_precision`.

**Cost.** One request for each distinct precision. Hosts of earlier releases do not accept `indices`.
