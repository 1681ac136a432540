# Fits over few distances undercovered at a large scatter

**Found by** a model's review of the known limits. At the largest scatter measured between cuts, 1.49, the 95% intervals of
suppression factors covered 42% of 300 sweeps with two distances, and 86% with three.

**Cause.** Two distances assumed the median scatter, 0.4, and more distances capped an unobserved scatter at 1.

**Fix.** Two distances assume 1.5, and the cap is 3. No data of two distances can reveal a still larger scatter.

**Cost.** With two distances, a factor's `confidence_interval` reaches 64 times to each side, where it reached 3.
`sampling_interval` is unchanged.

**Test.** `tests/analysis/test_fitting.py`: `test_intervals_cover_the_true_values_at_the_largest_measured_scatter`.

## The bounds of the coverage test

The test once required over 200 thresholds in 300 sweeps, and at most 99.5% coverage. Both were dropped for every case when the
case of two distances moved from a scatter of 0.2 to 0.4. Both hold again for three and five distances, and the count for two at 0.2.

The upper bound cannot hold there. The margin of two precise points does not depend on their scatter. To cover 92% at 1.49 it must
be 1.75 of those standard deviations, which is 13 at a scatter of 0.2, and covers 100%. The bound applies at 1.49 instead.

Another model checked the derivation. It added that three distances are wider too: factors of 7.0 and 37 at scatters of 0.15 and 0.4,
against 3.6 and 7.5 before, on another seed. The largest scatter, 1.49, is one measurement on engine 2.
