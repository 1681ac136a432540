# A merge showed an estimate that its shots refute

**Found by** a tester (a model). A pooled row had 30 errors in 1e9 shots and the rate "est. 3.83e-13".

**Cause.** The merge kept the tightest estimate unchecked, even over another run's `conflict`.

**Fix.** A `conflict` wins. The tightest estimate is tested against the pooled counts and the other estimates. Every analysis also
ignores a stored estimate that its own counts refute, which covers files that were merged earlier.

**Test.** `tests/analysis/test_merging.py`: `test_refuted_estimate_does_not_survive_a_merge` and the next.
