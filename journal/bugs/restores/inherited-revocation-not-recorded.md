# A requested revocation was not recorded if a restore had inherited it

**Found by** a tester (a model). A trial revoked a user, and production then took a second backup. The real restore used the first backup and
inherited the revocation. `qpunet user revoke` succeeded there, but after that cluster was lost, the second backup restored with a valid token.

**Cause.** The [fix for a second trial](trial-revocation-renewed.md) left inherited revocations out of every record, requested ones too.

**Fix.** That fix is reverted: a host records every revocation in its ledger.

**Rejected.** The host that serves the request could record the user's hashes even if they are inherited. But a repeated revocation does not
change the user's row, so a request that another machine serves, or whose write times out, would still be missing from this machine's record.

**Test.** `tests/deployment/test_revocation_records.py`: `test_requested_revocation_is_recorded_even_if_it_is_inherited`.

**Cost.** A second trial renews the first one's revocation again. `restore` names that user, who can be added again.
