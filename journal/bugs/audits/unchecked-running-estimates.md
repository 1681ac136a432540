# Running and cancelled estimates were shown unchecked

**Found by** a tester (a model), as a refuted estimate that survived a cancellation.

**Cause.** The checks ran only when an estimate completed.

**Fix.** An unfinished estimate that a check refutes has no figures.

**Test.** `tests/spec/test_estimates.py`: `test_running_estimate_withholds_figures_that_the_sample_refutes`.
