# Cancel hit the neighbouring sweep

**Found by** a tester (a model), in Chromium. A new sweep moved the rows under the pointer, and the dialog was the same for sweeps
of one name.

**Cause.** Each refresh rebuilt both lists, newest first.

**Fix.** While the pointer is in a table with Cancel buttons, both lists keep their rows and update only their figures. A render
keeps the row under the pointer, or the focused one, at its position in the window. The dialog names the ID and the time.

**Test.** `tests/server/test_dashboard_states.py`: `test_cancel_hits_the_sweep_under_the_pointer`.
