# The leader's memory or clock ended a configuration

**Found by** a tester, which is a model. A leader that lacked memory for 4 s failed a new sweep with "cannot schedule: MemoryError".
A leader whose clock was a day ahead for 5 s refused a configuration that waited for a worker.

**Cause.** Any exception while queueing a configuration or judging an estimate counted as a property of its rows. One host's clock decided that every worker file had expired.

**Fix.** `MemoryError`, `OSError` and `ImportError` are retried. Work waits for a worker while any worker file is not revoked, since an expired one can be renewed.

**Cost.** With only expired files, work that no host can run waits with a reason instead of ending.

**Test.** `tests/scheduler/test_leader_troubles.py`.
