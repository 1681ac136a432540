# `fit` gave wrong thresholds, and thresholds where curves never cross

**Found by** two testers (models). Noise 0.005 and 0.05 gave 0.048 (0.044 to 0.053) for a crossing at 0.009. A distance that was
worse everywhere, but had only the grid's ends, gave a threshold of 0.0128. Points at fidelity 1 or `inf` were said to have no fit.

**Cause.** Curves were interpolated across any gap, and the invented points counted as measured. The interpolation's error was cubic
minus linear, which is 0 with two values. Ideal values have no logarithm, and were dropped. Each saturated point was also a 2.5%
chance of a false crossing.

**Fix.** An interpolated point is only known to lie between its neighbours, and a crossing needs two curves to swap within such
bounds. An interval takes in every gap that the grid does not resolve. Saturated points need twice the margin. Ideal values have a
trend, and a crossing beside one is reported as a range.

On random grids over five saturating models, three of them from surface codes sampled with Stim and PyMatching,
`sampling_interval` missed the crossing in 307 of 1,287 thresholds, and now in 9 of 1,144. Grids wholly above the crossing
gave 131 thresholds, and now none.

**Cost.** On those grids, the median interval spans a factor of 1.35 to 3.3, where it spanned 1.1 to 1.3.

**Test.** `tests/analysis/test_fitting.py`, from `test_threshold_on_a_coarse_grid_covers_the_crossing` on.
