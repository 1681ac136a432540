# The cluster of `run` did not start without `identity/` or `machine.json`

**Found by** a tester (a model). A directory of `cluster up` repaired both. The tester also predicted that `up` fails if a running
cluster loses `machine.json`.

**Cause.** Both repairs read `join.json`, which a cluster with temporary keys lacks at rest. Running agents kept the lost machine
ID, so `up` took them for another program.

**Fix.** The host count comes from the hosts' directories, and the addresses from the identities or a ledger. `up` restarts a
cluster that runs without its settings.

**Test.** `tests/deployment/test_temporary_keys.py`: `test_start_repairs_lost_files_without_a_join_file`, and
`tests/deployment/test_data_directory.py`: `test_start_repairs_settings_that_a_running_cluster_has_lost`.

**Cost.** None.
