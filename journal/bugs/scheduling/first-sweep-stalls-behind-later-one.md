# A user's first sweep stalled while her later one ran

**Found by** a tester, which is a model. The first sweep's last configuration was on the only machine that could run another user's work.

**Cause.** Her later sweep filled the other machines, so she was always ahead of that user, and never got the contended machine. No other machine copied
the configuration, because the rule for copies counted the contended machine's cores as working on it.

**Fix.** A family moves once other users have kept it waiting for longer than its rebuild takes. The next machine that would serve its sweep,
or a later one, takes it first.

**Cost.** One rebuild for each move.

**Test.** `test_a_users_first_sweep_finishes_before_the_later_one` in `tests/scheduler/test_share_violations.py`.
