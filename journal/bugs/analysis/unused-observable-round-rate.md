# An unused observable index lowered the rate per round

**Found by** a tester (a model). A qubit that flips with 0.05 a round got 0.0429 if its only observable had the index 1.

**Cause.** The conversion divided the errors among all indices up to the highest, although an observable without terms cannot flip.

**Fix.** A plan has `used_observable_count`. Results, estimates, merges and a fit's saturation limit use it.

**Test.** `tests/analysis/test_round_rates.py`.

**Cost.** Plans of earlier releases lack the count, so their rates per round stay as they were until `rerun`.
