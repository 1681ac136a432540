# `run` and `watch` exited with 0 after their estimates were cancelled

**Found by** a tester (a model). A script went on with a result that had no rate.

**Cause.** The exit code considered only the configurations' states.

**Fix.** It considers their estimates too, as does that of `results` for failures. `--help` lists every exit code.

**Test.** `tests/cli/test_sweep_commands.py`: `test_watch_fails_if_an_estimate_is_cancelled`.

**Cost.** None.
