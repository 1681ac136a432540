# A redundant detector changed the error rate

**Found by** a tester (a model).

**Cause.** The sum of all detectors joined the two matching graphs, which kept Y errors on two boundaries from splitting.

**Fix.** Such a detector is removed too.

**Test.** `tests/decoding/test_detector_selection.py`: `test_the_sum_of_all_detectors_does_not_change_the_graph`.
