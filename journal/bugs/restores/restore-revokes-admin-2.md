# `restore --keep-authority` revoked a user named `admin-2`

**Found by** two testers (models). That user's token got 401, without a message.

**Cause.** The new administrator's name was chosen without reading the ledger.

**Fix.** It is the first `admin-N` that the ledger has never had.

**Test.** `tests/deployment/test_data_directory.py`: `test_restore_that_keeps_the_authority_revokes_no_user`.

**Cost.** None.
