# `run` failed on a cluster of 0.3.0 if its estimates had several precisions

**Found by** a model, by reading.

**Cause.** `run` repeats such estimates with the key `indices`, which that release rejects. So the command exited after its submission, every time.

**Fix.** After that rejection it requests the tightest of the precisions for the whole sweep, and says so.

**Test.** `test_a_cluster_that_rejects_indices_repeats_estimates_with_the_tightest_precision`.

**Cost.** Such a cluster may compute more estimates than before, and tighter ones.
