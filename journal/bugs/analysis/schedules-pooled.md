# Two schedules were pooled if no qubit decoheres

**Found by** a tester (a model). The plan of 411 ms was shown with 370 ms, and `merge` dropped it.

**Cause.** Schedules were told apart only by their expected faults.

**Fix.** The identity of a plan has the pilot's figures too.

**Cost.** None.

**Test.** `test_schedules_with_equal_noise_but_other_times_are_not_pooled`
