# Estimates rounded the constant part of each wait to a clock tick

**Found by** a tester (a model). An idle time of 540 us with a tick of 100 us gave 0.69 of the sampled rate, and 560 us gave 1.38.

**Cause.** `WAIT_TERM` stored the offset as whole ticks. The simulator keeps the fraction.

**Fix.** The offset is a float, and the estimator uses the simulator's `measure_wait`.

**Test.** `tests/estimation/test_runs.py`: `test_constant_part_of_a_wait_is_not_rounded_to_ticks`.

**Cost.** None was measured.
