# New worker files omitted the hosts that `up --hosts` had added

**Found by** a model's review of the operator's commands. Their workers knew only the earlier hosts. `client-file --output` also
failed for a new directory.

**Cause.** Running agents kept the settings from their start.

**Fix.** The endpoints come from the current settings, and the output's directory is created.

**Test.** `tests/deployment/test_data_directory.py`: `test_new_files_list_the_hosts_that_joined_a_running_cluster`.

**Cost.** None.
