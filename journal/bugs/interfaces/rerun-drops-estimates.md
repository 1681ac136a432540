# `rerun` omitted requested estimates

**Found by** a tester (a model). After `estimate ID`, `rerun ID` gave `estimate: null`.

**Cause.** Only the submitted configurations were copied.

**Fix.** The rerun's entry carries the requested precisions, outside its fingerprint. The first fix appended separate requests. A second
tester (a model) showed that a repeated rerun then added later estimates, and resumed a cancelled sweep.

**Test.** `tests/server/test_open_requests.py`: `test_a_rerun_has_the_estimates_that_were_requested_later` and
`test_a_repeated_rerun_adds_no_later_estimate`.
