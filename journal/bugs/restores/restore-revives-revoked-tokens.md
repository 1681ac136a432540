# A restore revived revoked users and worker files

**Found by** a model's review of the documented limits. Tokens that were revoked after the backup worked again.

**Cause.** Only the ledger knew of revocations.

**Fix.** `join.json` lists the revoked tokens' hashes. A restore repeats the revocations in the given join file and in the former
data directory, and with `--keep-authority` those of former hosts that return.

**Test.** `tests/deployment/test_revoked_access.py`: `test_restore_repeats_later_revocations`.

**Cost.** None. If only the backup survives, nothing records the later revocations.
