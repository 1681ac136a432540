# A long attempt crashed the compiler

**Found by** a tester (a model). `link.attempt_time = 1e7`, which is within the limits, failed with an `OverflowError`.

**Cause.** The bound on a QPU's demand for slots converted the attempt time to picoseconds, which exceeded 63 bits.

**Fix.** It clips that time, which can only raise the bound.

**Cost.** None.

**Test.** `test_attempt_time_may_exceed_63_bits_of_picoseconds`
