# Another code's faults disabled the exact search

**Found by** a tester (a model). A heralded code of distance 2 had 2,087 errors beside an independent repetition code, and 1,079 alone. A distance-3 memory had 27% more.

**Cause.** `matching-correlated` and `bp-ensemble` search for the likeliest error only if at most three faults explain the whole shot, and only in a small model.

**Fix.** Each connected component has its own search, limits and bounds. The other decoder gets the components that remain. Within one component, such as a memory of many rounds, the search still applies only to shots with few faults.

**Cost.** 2 to 8% of the decoding time of four memories, in CPU time.

**Test.** `test_faults_of_another_code_do_not_disable_the_exact_search`
