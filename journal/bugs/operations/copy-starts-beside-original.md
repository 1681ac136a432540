# A copy of a data directory that started beside its original lost a ledger

**Found by** a model's review of the operator's commands. The hosts of both formed one cluster.

**Cause.** They have the same ports and certificates, and each agent bound its port by itself.

**Fix.** A start reserves the first host's port for as long as the watchdog runs, and otherwise refuses.

**Test.** `tests/deployment/test_watchdog.py`: `test_copy_of_a_running_cluster_starts_no_host`.

**Cost.** None.
