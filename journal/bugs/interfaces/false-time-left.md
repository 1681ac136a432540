# Time left was over 100 times too high, or shown for a waiting sweep

**Found by** a tester (a model), in Chromium. With `max_errors`, 15 minutes were shown with 87 s to go.

**Cause.** A configuration without errors was charged all its shots. The window of the speed advanced only at a commit.

**Fix.** No time is given while `max_errors` may end a configuration that has no error yet: the plan's predicted rate is too inexact
to stand in. A sweep without a commit for a minute has no speed.

**Test.** `tests/server/test_sweep_forecasts.py`: `test_unknown_speed_and_time_left_are_not_given`.

**Cost.** A sweep with `max_errors` shows no time left until its last configuration has started.
