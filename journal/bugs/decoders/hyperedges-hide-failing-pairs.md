# Other hyperedges hid two that fail together

**Found by** a tester (a model). A repetition code with two correlated errors had 36 errors for 1, beside a code with 130 larger ones of probability 1e-12.

**Cause.** `auto` tested the pairs of only the 128 largest hyperedges of the whole circuit.

**Fix.** It pairs the 128 largest and the 128 likeliest of each connected component. All pairs would take quadratic time, so two hyperedges that are in neither list of one component can still be missed.

**Cost.** Up to 16,256 decoded pairs for each component that has such hyperedges.

**Test.** `test_larger_hyperedges_do_not_hide_two_that_fail_together`
