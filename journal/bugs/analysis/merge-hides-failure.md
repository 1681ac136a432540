# A merge turned a failed run into `completed`

**Found by** a tester (a model). 890,000 of 910,000 pooled shots came from a failed run, and no output said so.

**Cause.** The pool copied the state and reason of its lowest seed.

**Fix.** Both come from all runs whose shots count.

**Test.** `tests/analysis/test_merging.py`: `test_pooled_run_that_did_not_complete_is_shown`.
