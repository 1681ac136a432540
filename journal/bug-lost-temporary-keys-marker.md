# A copy of a `run` directory without empty files did not start

**Found by** a tester (a model). The start failed with "already holds the ledger".

**Cause.** Only the empty file `temporary-keys` said that the keys were deleted on purpose, and some copy tools omit empty files.
Without it and without `join.json`, the start tried to create a cluster.

**Fix.** The marker has contents. A start also replaces a lost one, if the directory has the identity of `host-0` but no key, token,
client file or join file.

**Test.** `tests/deployment/test_temporary_keys.py`: `test_copy_without_the_marker_and_empty_files_starts_and_keeps_no_keys`.

**Cost.** A one-machine cluster that has lost every one of its secrets gets temporary keys too. It did not start before.
