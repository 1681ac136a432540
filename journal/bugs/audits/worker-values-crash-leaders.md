# One out-of-range value from a worker crashed every leader

A model tester's proxy set `path_rate = 1e308` in two runs. Each leader then exited with `OverflowError`, also after a restart.

Cause: the check of a run covered only finiteness and `rate`, and no tuple. Any exception about one estimate or one
configuration ended the agent, and the next leader read the same rows.

Fix: every number of a run is bounded. So are a batch's costs, outcomes and correction bits, and a plan's digests and
the values of its summary with which hosts and clients compute. The host also clears the reuse keys that a worker sends. An
exception in judging an estimate or in scheduling a configuration fails only that one. Any other exception in the scheduler
rebuilds its state.

Tests: `tests/scheduler/test_result_checks.py`. Cost: a worker's summary is decoded twice more, off the event loop.
