# `solve` gave no value for an integer range from 0 with a refused high end

**Found by** a tester (a model). `link.purification_rounds=0:8` measured only 0 and 8, while 0:3 gave 1. In a simulation, an integer search on a
flat curve also used up its 16 steps before it had measured every value.

**Cause.** The offset that makes an end at 0 positive was so small that all three inner probes rounded to 0. On a flat curve, each step advanced by
a sixteenth of the gap, and the scan of the other integers waited for it.

**Fix.** Integers have the offset 1, and inner probes lie strictly between the ends. If all rates meet the target, the search bisects towards the
refused end. The scan starts after 8 values at the latest.

**Test.** `tests/analysis/test_requirement_search.py`: `test_integer_range_from_zero_with_a_refused_high_end` and
`test_integer_search_on_a_flat_curve_ends_within_the_step_limit`.

**Cost.** A few more points before a refused end, and the scan may measure values beyond the answer.
