# `solve` named near-perfect hardware, or none, if an end had no rate

**Found by** a tester (a model). A range of fidelity 0.9999 to 1, all of which suffices, gave 0.999999999965. The range 0.85 to 1 gave
no value after 3 points. Distances 3 to 15, of which 3 suffices and 15 is refused, gave 7.

**Cause.** An upper bound or a refusal was ordered like a rate, so it became the worse end. The gap beside an upper bound was searched only
once some value met the target.

**Fix.** An ideal value without errors is the better end. For any other end without a rate, three inner values show the trend. While
nothing meets the target, the search continues towards the upper bound.

**Cost.** Up to three more measurements.

**Test.** `tests/analysis/test_requirement_search.py`: `test_ideal_end_without_errors_is_never_the_worse_one` and the next two.
