# `qpunet estimate` waited for a worker without a message

**Found by** a tester (a model), whose workers had left after the sampling.

**Cause.** The display took reasons from queued configurations, but not from a completed one with a queued estimate.

**Fix.** It tests the estimate's state too.

**Test.** `tests/analysis/test_progress.py`: `test_the_reason_of_a_queued_estimate_is_shown`.

**Cost.** None.
