# `plan` accepted a detector that `run` rejected

**Found.** By a tester, a model. `postselected_detectors = [24]` on 24 detectors passed `plan`.

**Cause.** Only the readout program checked the indices, and `plan` does not build it.

**Fix.** `compile_configuration` checks them.

**Test.** `test_missing_postselected_detector_is_rejected_with_the_plan`.

**Cost.** None.
