# `run` restarted an estimate that was cancelled after `--no-wait`

**Found by** a tester (a model). An estimate that was cancelled at 1.067 was requested again at 1.01.

**Cause.** `run` read the estimates from `results.json`, which predated the cancellation.

**Fix.** It uses the cluster's results of the former sweep if they have a cancelled estimate.

**Test.** `tests/cli/test_sweep_commands.py`: `test_run_respects_a_cancellation_that_its_directory_predates`.

**Cost.** One more request when `run` replaces another sweep's output.
