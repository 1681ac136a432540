# A host without a quorum accepted a revoked token

**Found by** a tester (a model). A host that had missed the revocation gave the token `/v1/account` and `/v1/cluster`.

**Cause.** Both routes fell back to the host's own replica, so that the status could explain an outage.

**Fix.** Only administrators keep that fallback. Other users get 503 with the reason. For administrators no fix keeps both promises:
an isolated host cannot tell a valid token from one whose revocation it missed, and the status is how an operator finds the missing
hosts. That case is a known issue.

**Test.** `tests/server/test_open_requests.py`: `test_a_host_that_missed_a_revocation_does_not_accept_the_token`.

**Cost.** Without a quorum, users other than administrators see no list of hosts.
