# Work waited without a reason

Testers (models) found the first two, and a review the others:

- A configuration whose leases kept failing for a full disk or killed nodes showed no cause.
- Of one user's 24 long sweeps, 19 were `running` without a commit or a reason. Only a few of a user's sweeps share the cores.
- An estimate, or the replacement of refuted counts, showed nothing when no machine could run it.

Cause: the leader explained only why no machine can run a work, under the replacement's hidden key, and replies showed that
only while a configuration sampled.

Fix: the leader also reports repeated transient failures and waiting sweeps, under the original's key. An estimate's wait
appears in its configuration's `reason`.

Tests: `test_repeated_transient_failures_show_their_reason`, `test_a_started_sweep_says_that_it_waits_for_its_users_other_sweeps`,
and `wait_for_reason` in `tests/worker/test_audits.py`. Cost: none.
