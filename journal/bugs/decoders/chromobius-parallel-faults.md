# Chromobius kept the least likely of parallel faults

**Found by** a tester (a model). A distance-3 color code had 2,611 errors in 100,000 shots instead of 545.

**Cause.** The model was sorted for PyMatching, which keeps the first parallel fault. Chromobius keeps the last.

**Fix.** Its model is sorted the other way.

**Test.** `tests/decoding/test_hypergraphs.py`: `test_chromobius_keeps_the_observables_of_the_likeliest_parallel_fault`.
