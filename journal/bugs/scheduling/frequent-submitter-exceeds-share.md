# A frequent submitter got most of the cluster

**Found by** a tester (a model). One of four users got 84 to 94% by submitting twice a second. Refused configurations, estimates and cancellations did the same in simulation.

**Cause.** A spent budget ended only preemption, so new sweeps still started out of turn. The budget and the virtual time also ended with a user's last sweep,
and a subprocess that was cancelled between two checks was not charged.

**Fix.** A spent budget ends priority, both outlast the sweeps, and a cancellation reads the CPU time first. See [bounded-bypasses.md](../../bounded-bypasses.md).

**Tests.** `tests/scheduler/test_hostile_users.py`, `test_share_violations.py`, and `test_a_task_that_is_cancelled_between_two_checks_is_charged`.

**Cost.** A user who has spent the budget waits for further first results, and several new sweeps of one user compile on at most one core more than the share.
