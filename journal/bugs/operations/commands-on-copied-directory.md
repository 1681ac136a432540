# Commands for a stopped copy of a data directory acted on the original

**Found by** a tester (a model). `leave --data-dir copy` removed hosts of the running cluster.

**Cause.** The copy has the original's addresses and certificates, and any host that answered was accepted.

**Fix.** A host counts only if a process holds the lock on this directory's identity.

**Test.** `tests/deployment/test_data_directory.py`: `test_stopped_copy_does_not_reach_the_original`.

**Cost.** None.
