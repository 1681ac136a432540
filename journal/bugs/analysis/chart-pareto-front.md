# The chart's Pareto front differed from the table's

**Found by** a tester (a model), in a browser. The chart ringed a cut that another beat in both rank and cost.

**Cause.** The chart scored a cut without errors at its upper bound, above a cut with one error.

**Fix.** Measured rates have the ranking's score everywhere.

**Test.** `tests/analysis/test_comparison.py`: `test_each_quantity_has_its_own_pareto_front`, which had pinned the difference.
