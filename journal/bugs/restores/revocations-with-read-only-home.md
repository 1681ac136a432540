# A restore revived a token if the hosts' home was read-only

**Found by** a tester (a model). The hosts only logged that they could not record a revocation. Once the data directory was lost, a
restore on the same machine made the token valid again.

**Cause.** The state directory held the only copy outside the data directory.

**Fix.** If that write fails, the record goes to the cache directory, which is in the temporary directory when the home is read-only.
A restore reads all three locations, and the temporary one only if it is private to the user. The host keeps trying the state directory.

**Rejected.** Refusing a revocation that cannot be recorded would leave the token valid in the running cluster too.

**Test.** `tests/deployment/test_revocation_records.py`: `test_user_stays_revoked_with_an_unwritable_state_directory`.

**Cost.** The cache is less durable: a reboot may empty the temporary directory, and a service may have a private one. If no copy survives
on any machine, a restore cannot know of the revocation, as when only the backup is left.
