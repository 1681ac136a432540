# After an upgrade, the same `run` dropped a directory's estimates

**Found by** a tester (a model). After `run` and `estimate` with 0.3.0, the next `run` wrote `estimate: null`.

**Cause.** The idempotency key includes the engine's version, so the client submitted a new sweep without the requests.

**Fix.** If the directory has another sweep's results with equal parameters, `run` requests their estimates for the new sweep.

**Test.** `tests/cli/test_repeated_run.py`: `test_a_sweep_under_a_new_key_keeps_the_directorys_estimates`.

**Cost.** `run` reads the former `results.json`, and the estimates are computed again.
