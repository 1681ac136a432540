# The output directory of `run` held the cluster's keys

**Found by** a model's review of the documented limits. People publish that directory.

**Cause.** Its cluster kept its authority and token like any other.

**Fix.** The watchdog deletes them when it stops. Each start issues a new authority, and replaces the administrator's token in the
ledger.

**Test.** `tests/deployment/test_temporary_keys.py`: `test_output_directory_has_no_keys_and_its_copy_opens`, and
`tests/deployment/test_temporary_keys.py`: `test_start_repairs_an_interrupted_deletion`.

**Cost.** A copy of that cluster's `client.toml` is valid for one start. A killed watchdog leaves the keys until the next stop.
