# `predicted_error_rate` was far too high at low rates

**Found** by comparison with estimates: 23,000 times at 7e-15.

**Cause.** [The conversion](prediction.md) of the walk sum S was fitted to sampled rates. Near threshold many walks share an error, so
the rate grows only as S^0.6. At low noise the power must tend to about 0.5 / 0.594.

**Tried.** No function of the old prediction alone corrects it, because the error also depends on the distance d. The union bound, with
weights `2 sqrt(p (1 - p))`, was 3 to 10,000,000 times too high. A smooth minimum of two power laws, and a quadratic in ln S, fitted no
better than the plain minimum: residuals 0.77 and 0.78 against 0.76 in the natural logarithm, where the old conversion had 4.47.

**Fix.** Each observable gets the lower of the old figure and `0.034 * 1.74^d * S^(7/8)`. Both grow with S, so one observable's cuts keep
their order. The planner's objective is unchanged. The fit used the 300 rates of the reference sweep, and over 350 sampled or estimated
plans of rotated, unrotated, toric, honeycomb and repetition codes and lattice surgeries, with distances 3 to 25, noise 0.0001 to 0.002,
fidelities 0.95 to 0.999 and T2 of 20 to 1,000 s. On those the prediction is 0.12 to 16 times the rate.

Prediction over rate on 56 plans that were drawn after the fit, as lowest, median and highest:

| Rate | Plans | Before | After |
|---|---|---|---|
| Above 1e-4 | 31 | 0.38, 1.4, 9.4 | 0.27, 0.79, 9.4 |
| 1e-8 to 1e-4 | 10 | 4.0, 12, 72 | 0.51, 1.3, 20 |
| 1e-40 to 1e-8 | 15 | 4e3, 1e7, 4e11 | 0.79, 1.5, 2.6 |

A lower prediction would have weakened the check of estimates against its square. That check now uses the power 1.5.

**Test.** `tests/estimation/test_prediction.py`: `test_prediction_of_a_low_rate_is_within_a_factor_of_ten` and
`test_prediction_of_a_cut_at_low_noise_is_within_a_factor_of_ten`.

**Cost.** The prediction is now too low about as often as too high.

**Still open.** Before and after, 3 of the fit's 254 pairs of cuts that differ by 1.5 times are misordered, the worst by 2.9 times. No
conversion of S can change that, and the other weights and features of [the first fit](prediction.md) ordered fewer pairs. Expected to
fail: `test_prediction_orders_cuts_whose_rates_differ_by_a_factor_of_two`.
