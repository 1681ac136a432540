# `solve` skipped the first integer that meets the target

**Found by** a tester (a model). Distance 5 fits one QPU and suffices, but `solve` gave 7, or said that the range cannot reach the target.

**Cause.** The search bisected, although each integer can have another cut.

**Fix.** After the bisection, every value before the answer is measured, in groups that double. Above 256 values, `reason` counts
those left out.

**Cost.** A range that cannot reach the target is measured whole: 13 configurations for distances 3 to 15, where it was 5.

**Test.** `tests/analysis/test_requirement_search.py`: `test_first_integer_is_found_among_rates_in_any_order`.
