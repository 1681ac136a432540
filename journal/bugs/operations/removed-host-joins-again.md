# A removed host could join again with its own `join.json`

**Found by** a model's review of the documented limits. A tester (a model) reproduced it. Callers also accepted a revoked callee.

**Cause.** The file holds the authority's key, which was all that a join needed.

**Fix.** After each removal, every data directory draws a secret that new hosts must present. It never enters the ledger, of which
the removed host has a copy. Callers check the callee's certificate against the revocations.

**Test.** `tests/deployment/test_revoked_access.py`: `test_join_file_from_before_a_removal_admits_no_host`, and
`tests/deployment/test_revoked_access.py`: `test_caller_refuses_a_revoked_callee`.

**Cost.** After a removal, `join.json` must be copied again, from a host that runs. The key itself stays valid: only a restore
without `--keep-authority` replaces it.
