# `cluster up` overwrote the administrator's only valid token

**Found by** two testers (models). After the loss of `administrator.token`, or the documented replacement of the token, a restart
left a `client.toml` that got 401.

**Cause.** Every start rewrote `client.toml` from the token file, and drew a new token if that was missing.

**Fix.** A token is drawn only for a new ledger. A start keeps the client file's token, and updates only its endpoints.

**Test.** `tests/deployment/test_data_directory.py`: `test_start_keeps_the_token_of_the_client_file`.

**Cost.** None.
