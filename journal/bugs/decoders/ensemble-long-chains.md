# `bp-ensemble` failed correctable shots of long chains

**Found by** work on the estimator, and a tester (a model): 41 of 20,000 shots failed where the true rate is 1.5e-9.

**Cause.** Belief propagation carries information only a few columns along a chain, so every lane could converge to its heavier
side.

**Fix.** The edges of each solution are matched again: see [the error floor](../../error-floor.md). The benchmark reference that had taken
in those failures is restored.

**Test.** `tests/decoding/test_ensemble.py`: `test_a_repetition_code_beside_a_color_code_is_decoded_by_majority`.
