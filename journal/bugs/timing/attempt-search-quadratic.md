# Attempt dephasing took quadratic time

**Found.** By a tester, a model. Planning 32,000 remote gates took 72 CPU seconds for 3.4 without the key, because a store to the search's cursor had no effect.

**Cause.** The kernel had a nested function, and the store took effect once that was gone. The likely mechanism is the removal of dead code that follows Numba's inlining of a closure.
No other kernel has a closure.

**Fix.** The nested function is a kernel of its own. The same plan takes 7.6 CPU seconds, against 5.6 without the key, on a busy machine.

**Cost.** None.

**Test.** `test_search_for_attempts_resumes_where_the_last_one_began` reads the cursors, since tests assert no speed.
