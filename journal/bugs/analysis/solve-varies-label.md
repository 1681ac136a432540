# `solve` varied a label

**Found by** a tester (a model). Seven distances of a circuit file all had one rate.

**Cause.** It checked only that the ends are numbers.

**Fix.** Labels, sampling keys, and link keys on one QPU are invalid.

**Cost.** None.

**Test.** `test_key_that_cannot_change_the_experiment_is_invalid`
