# `fit` refused true thresholds if each distance had its own grid

**Found by** a tester (a model). On random grids for each distance, the fix of [false thresholds](false-thresholds.md) refused 261 of the 643
thresholds of 0.3.0, some of them right.

**Cause.** An interpolated point was only known to lie between its neighbours' rates. Curves are steep and near each other, so such bounds seldom show a swap.

**Fix.** The point also lies between the chord and the extensions of the adjacent segments, widened by their sampling error. If an end of the crossing
is interpolated, the interval reaches both ends; without that, 23 of 282 intervals missed.

Measured on four saturating closed-form models, with two or three distances of 2 to 6 random values each, and a seed not used while developing:

| | 0.3.0 | Before | After |
|---|---|---|---|
| `sampling_interval` covers the crossing, of 399 grids drawn around it | 107 | 80 | 237 |
| It misses the crossing | 189 | 4 | 1 |
| Thresholds on 393 grids wholly above or below it | 14 | 0 | 0 |

**Cost.** The bound assumes that a curve has no narrow bump between two of its points. A curve with only two points keeps the wider bound.

**Test.** `tests/analysis/test_fitting.py`: `test_threshold_on_interleaved_grids_covers_the_crossing` and
`test_random_unequal_grids_give_thresholds_only_where_the_curves_cross`.
