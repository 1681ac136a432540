# `fit` found suppression where a logical qubit was random

**Found by** a tester (a model). A toric code with one random observable of two gave a factor of 1.37.

**Cause.** Only the total was compared with the rate of all observables being random. `solve` did not check saturation at all.

**Fix.** Each observable is compared with 1/2. In `solve`, a saturated rate misses every target.

**Cost.** None.

**Test.** `tests/analysis/test_saturation.py` and `test_saturated_rate_never_suffices`
