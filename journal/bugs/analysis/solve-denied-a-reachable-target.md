# `solve` denied a reachable target

**Found by** a tester (a model). After five values of `budget.max_ebits` from 1 to 100, it said that the range cannot reach the target. 17 meets it.

**Cause.** The sentence was chosen whenever all measured values missed.

**Fix.** It now counts the measured values, and says that those miss. The search can still pass over a narrow optimum.

**Cost.** None.

**Test.** `test_misses_are_claimed_only_for_the_measured_values`
