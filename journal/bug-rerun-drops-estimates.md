# `rerun` omitted requested estimates

**Found by** a tester (a model). After `estimate ID`, `rerun ID` gave `estimate: null`.

**Cause.** Only the submitted configurations were copied.

**Fix.** A rerun also repeats the estimate requests, before it replies.

**Test.** `tests/server/test_open_requests.py`: `test_a_rerun_has_the_estimates_that_were_requested_later`.
