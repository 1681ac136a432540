# `matching` took seconds a shot far above threshold

**Found** in [a check of the fallback](../../stalls-and-memory-growth.md#the-matchers-fallback): 7 s a shot for 2,000 rounds at distance 5
and noise 0.4.

**Cause.** Edges with p near 1/2 round to weight 0. Each defect searched its whole component of them, which exhausted the budget, and
PyMatching is slow on the same graph. Every slow case had such edges: at noise 0.25, without any, a shot takes 12 ms.

**Fix.** A shot over the budget is matched again on the graph with those edges contracted, under the same budget. That is exact.

Seconds a shot over five shots, with the contraction itself: 0.49 for that circuit, 0.32 at distance 3 with 4,000 rounds, and 1.3 for a
repetition code of 4,000 rounds at noise 0.45. None reached PyMatching.

**Test.** `tests/decoding/matching/test_matcher.py`: `test_a_long_memory_far_above_threshold_is_decoded_within_the_work_budget` and
`test_contraction_keeps_the_minimum_weight_and_its_observables`.

**Cost.** Ties in those shots resolve differently. A shot that also exceeds the budget with positive weights still goes to PyMatching,
since a time limit would make counts depend on the machine. The test of that path uses weights of 1 beside over 3,000. No circuit that
was tried reaches it.
