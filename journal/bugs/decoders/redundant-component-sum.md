# The sum of one component's detectors changed the error rate

**Found.** By a tester (a model). A repetition code with one more detector, the sum of all others, had 25,682 errors
against 27,498 on the same shots.

**Cause.** That detector kept two-qubit faults from splitting into two boundary edges. It was removed only if the
number of edges fell, and here only their probabilities changed.

**Fix.** The probabilities are compared too.

**Test.** `test_the_sum_of_all_detectors_does_not_change_the_graph`, on repetition codes.

**Cost.** A second tester (a model) showed that the toric code now loses its last check. At distance 3, `pymatching-correlated` makes
4 to 7% more errors and `matching` up to 2%; at distances 4 and 5, up to 1%. Keeping sums of ordinary size brought the first bug back
at distance 5. That check is itself a redundant detector, so the rate is now that of the code without it.
