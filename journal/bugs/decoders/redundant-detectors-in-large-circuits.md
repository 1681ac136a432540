# Redundant detectors were decoded in large circuits

**Found by** a tester (a model). A memory of 1,000 rounds had 116 errors for 56, and `auto` became `bp-ensemble`.

**Cause.** The elimination stopped silently after 2^23 steps.

**Fix.** It is a kernel without a limit on steps. A result above the error model's limit on entries is refused.

**Cost.** A dense model takes cubic time, where it stopped early before.

**Test.** `test_every_redundant_detector_of_a_long_circuit_is_removed`
