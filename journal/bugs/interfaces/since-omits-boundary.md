# A sweep was not listed since its own submission time

**Found by** a tester (a model). 25 to 28 of 40 were.

**Cause.** The client rounded the time to microseconds.

**Fix.** It sends nine decimals, which give the same float.

**Cost.** None.

**Test.** `test_sweep_is_listed_since_its_own_submission_time`
