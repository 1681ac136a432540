# One refutation disabled a configuration's reuse for good

**Found by** a tester (a model). After refuted counts had been replaced, two equal submissions and a top-up each had `reused_shots = 0`.

**Cause.** A dispute marks the reuse key, and the correct new plan had the same key.

**Fix.** A host gives a new plan the first undisputed successor of its key. Clearing the mark instead would have offered the refuted single
batches again, and changed how stored entries apply. Estimate runs keep the original key, so a replacement does not erase their figures.

**Test.** `test_the_batches_that_replace_refuted_ones_are_reused`.

**Cost.** None known. The ledger's format is unchanged.
