# A plan depended on a race between threads

**Found.** By a tester, a model. One sweep of a honeycomb code with a million operations gave 197 or 186 ebits on 16
cores.

**Cause.** Refinement compared two cached objects to learn whether the placement had changed. After an eviction they
differed for equal placements, and the solution was transferred needlessly, which changes it.

**Fix.** It compares the placements.

**Test.** `test_plan_does_not_depend_on_evictions_from_the_cache_of_sorted_products` plans without that cache.

**Cost.** None.
