# The sum of one component's detectors changed the error rate

**Found.** By a tester (a model). A repetition code with one more detector, the sum of all others, had 25,682 errors
against 27,498 on the same shots.

**Cause.** That detector kept two-qubit faults from splitting into two boundary edges. It was removed only if the
number of edges fell, and here only their probabilities changed.

**Fix.** The probabilities are compared too.

**Test.** `test_the_sum_of_all_detectors_does_not_change_the_graph`, on repetition codes.

**Cost.** None measured.
