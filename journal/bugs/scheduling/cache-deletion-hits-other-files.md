# A start deleted any `cache/`, even a host's ledger

**Found by** two testers (models). A host named `cache` lost its ledger at every start and stop, and `--data-dir .` deleted the
operator's own `cache/`.

**Cause.** The watchdog deleted the path without knowing who had filled it.

**Fix.** The names of the directory's own entries are reserved. A cache is deleted only while `cache.owned` exists. A first start
refuses other files there, and later ones move them aside. Beside an existing host named `cache`, the cache is `cache.d`.

**Test.** `tests/deployment/test_data_directory.py`: `test_existing_host_named_cache_keeps_its_ledger`, and
`tests/deployment/test_data_directory.py`: `test_first_start_refuses_to_replace_other_files`.

**Cost.** The cache of a crashed cluster of version 0.3 is moved to `cache.former-*`, which the operator deletes.
