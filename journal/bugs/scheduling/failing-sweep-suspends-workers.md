# One user's failing sweep suspended healthy workers

Found by a tester (a model). Beside 120 configurations whose decoder plug-in raised, another user's sweep committed
nothing in 65 of 100 s, while the only worker was idle.

Cause: each configuration's first failure counted against the worker, and a suspension withheld all leases for up to 60 s.
A later result did not end it.

Fix: failures and suspensions are by sweep, and withhold only new programs. A result of the worker, or a host's
confirmation of the failure, ends them. The only machine is never suspended.

Tests: `test_a_failing_sweep_suspends_no_worker_for_other_sweeps` and `test_a_worker_that_fails_everything_gets_little_of_a_sweep`.

Cost: a broken worker now fails a few configurations of every sweep, which other machines then run.
