# A blocked or endless batch was never repeated, and had no reason

**Found by** a tester (a model). A plug-in blocked on one worker, and its sweep lacked one batch for good while the healthy host was busy.

**Cause.** A decoder node's timer signal uses about 0.15 ms a second, and any CPU time counted as progress. Only an idle machine repeated a lease that had overrun.

**Fix.** Progress needs 1% of a core. A batch that uses CPU time but decodes no shot is repeated once, on a busy machine too. Both show a `reason`, and neither is cancelled or failed.

**Tests.** `test_a_blocked_lease_is_repeated_on_a_busy_machine`, `test_a_shot_that_never_ends_on_any_machine_gets_a_reason` and `tests/scheduler/test_blocked_leases.py`.

**Cost.** If a plug-in waits over 30 s in each call, its sweep's first leases run more than once, until a wait has ended.
