# A copy of a `run` directory without empty files did not start

**Found by** a tester (a model). The start failed with "already holds the ledger".

**Cause.** Only the empty file `temporary-keys` said that the keys were deleted on purpose, and some copy tools omit empty files.
Without it and without `join.json`, the start tried to create a cluster.

**Fix.** The marker has contents. Replacing a lost marker was tried and undone: a second tester showed that it made a permanent cluster
temporary, which then deleted the secrets that the operator put back.

**Test.** `test_copy_without_empty_files_starts_and_keeps_no_keys` and `test_missing_secrets_do_not_make_a_cluster_temporary`.
