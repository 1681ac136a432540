# An observable that cannot flip lowered the rate per round

**Found by** a tester (a model). With a placeholder on `MPAD 0`, an exact 0.05 was reported as 0.0429.

**Cause.** Every observable with a term took a share of the errors.

**Fix.** The plan counts the observables that a fault of the distributed circuit flips.

**Test.** `tests/analysis/test_round_rates.py`: `test_only_observables_that_can_flip_are_counted`.

**Cost.** One more error model for each plan with several observables.
