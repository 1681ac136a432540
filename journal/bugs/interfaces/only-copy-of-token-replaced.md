# `--output` replaced the only copy of a valid token

**Found by** a tester (a model). `user add grace --output ada.toml` succeeded, and Ada's token stayed valid with no copy.

**Cause.** No writer of client, worker or endpoints files looked at the target.

**Fix.** `client/token_files.py` refuses a target with a private key or another token, unless that is this cluster's and is revoked or expired. A token is sent only to the cluster that its own file names. The check precedes the creation of the account.

**Cost.** A script that writes a new worker file over a valid one must delete or revoke that first.

**Test.** `tests/cli/test_only_copies.py`

**A second tester** (a model) showed that two local clusters can take turns on one port, so that an unknown token passed for a revoked one. A 401 now says whether the token is revoked, and a worker file must be listed as revoked or expired.
