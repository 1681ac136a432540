# `--keep-authority` revoked the administrator

**Found by** a tester (a model). After a restore without the option to the original path, and another one with it, the original
`client.toml` got 401.

**Cause.** The first restore replaces the token of `admin`. The second read that as a revocation by the original cluster.

**Fix.** That token is ignored in a directory of another lineage. The directory's other revocations still count.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`:
`test_keep_authority_keeps_the_token_that_a_plain_restore_replaced`.
