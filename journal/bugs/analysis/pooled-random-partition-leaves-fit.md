# More shots of a `random` partition removed its point from a fit

**Found by** a tester (a model). After merging a run with another `batch_size`, `fit` found no cut at two distances: "seed=0; ... seed=[0,0]".

**Cause.** The seed is part of a `random` partition's identity, and a pool lists one seed for each run.

**Fix.** A pool with one distinct seed has that seed's identity.

**Test.** `tests/analysis/test_merging.py`: `test_more_shots_of_a_random_partition_keep_its_point_in_the_fit`.

**Cost.** None.
