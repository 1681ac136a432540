# `run` failed on a new cluster of 0.3.0 after `estimate`

**Found by** a tester (a model). It exited with "unknown key 'indices'".

**Cause.** Only one of the two callers of `_request_estimates` handled that rejection.

**Fix.** The function handles it itself.

**Test.** `test_a_new_cluster_that_rejects_indices_repeats_estimates`.

**Cost.** Such a cluster may compute more estimates than the directory had.
