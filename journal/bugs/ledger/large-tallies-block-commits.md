# Large tallies filled the commit queue for all users

Found by a tester (a model). Beside batches of 41,000 `outcome_counts` each, another user's sweep of 12 s committed 7% of its
shots in 45 s, and agents grew to over 600 MiB.

Cause: committing such a batch costs more than computing it. A lease held up to 64 of them, a machine's uncommitted leases
stopped all of its users, and the committer had one queue.

Fix: a lease holds about 1 MiB of results, or one batch. The bound on uncommitted leases is shared by user, and the
committer serves users in turn.

Tests: `tests/scheduler/test_committer.py`, `test_one_users_uncommitted_results_keep_no_other_user_from_leases` and
`test_a_lease_has_few_batches_if_their_results_are_large`.

Cost: while the ledger stalls, a host holds more leases for many users than for one: the k-th user adds 1/k of the bound, rounded up.
