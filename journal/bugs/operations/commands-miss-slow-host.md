# Operator commands took a slow host for a stopped one

**Found by** a model's review of the operator's commands. `backup`, `drain`, `leave` and `recover` failed if the host missed one
poll.

**Cause.** They polled once, for 2 s.

**Fix.** They poll for up to 60 s while the host's process runs.

**Test.** `tests/deployment/test_backup.py`: `test_backup_waits_for_a_host_that_runs_but_misses_a_poll`.

**Cost.** None.
