# The only suitable machine could keep missing a waiting sweep

**Found by** a tester (a model), by reading. It did not show on real processes, but does when two machines take strict turns.

**Cause.** A machine inspects a few waiting sweeps, or a few families of a sweep, at a time. All machines advanced one position by a fixed
step, so each could see the same part for ever.

**Fix.** Each machine has its own position among the sweeps. The families rotate by a step that varies.

**Test.** `tests/scheduler/test_waiting_work.py`.
