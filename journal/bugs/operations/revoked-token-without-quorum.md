# A host without a quorum accepted a revoked token

**Found by** a tester (a model). A host that had missed the revocation gave the token `/v1/account` and `/v1/cluster`.

**Cause.** Both routes fell back to the host's own replica, so that the status could explain an outage.

**Fix.** An isolated host cannot tell a valid token from one whose revocation it missed, so every user gets 503 with the reason.
A first fix kept the fallback for administrators, which left the bug open for them. The operator now has a credential outside the
ledger: the data directory's `status.token`, which only that directory's hosts accept, and only for `/v1/cluster`. Whoever can read it
can read the host's key too. `cluster status` uses it, and so also works on a joined machine, which has no `client.toml`.

**Test.** `tests/server/test_open_requests.py`: `test_a_host_that_missed_a_revocation_does_not_accept_the_token`, and
`tests/deployment/test_revoked_access.py`: `test_joined_host_shows_the_status_to_its_directory_without_a_quorum`.

**Cost.** Without a quorum, the dashboard and clients get the reason but no list of hosts, even with an administrator's token.
