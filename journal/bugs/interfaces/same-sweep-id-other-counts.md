# `run` overwrote another decoder's counts

**Found by** a tester (a model). After the local cluster was deleted and the plug-in updated, `run` replaced the only copy of the former counts.

**Cause.** The new cluster gave the sweep the same ID, and only the numbers of shots and runs were compared.

**Fix.** A copy also needs the same decoder version and, with as many shots, the same digest and errors.

**Cost.** None.

**Test.** `test_run_copies_other_counts_under_the_same_sweep_id`
