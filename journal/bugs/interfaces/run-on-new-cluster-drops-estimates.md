# `run` on a new cluster erased a directory's estimates

**Found by** a tester (a model). After `estimate DIR` and the deletion of `DIR/cluster`, the same `run` overwrote the results without their estimates.

**Cause.** An equal sweep ID was taken to mean that the cluster has the estimates. The ID depends only on the user and the key.

**Fix.** With an equal ID, `run` requests each estimate that the cluster lacks or has with a looser precision.

**Test.** `tests/cli/test_repeated_run.py`: `test_a_new_cluster_repeats_the_directorys_estimates`.
