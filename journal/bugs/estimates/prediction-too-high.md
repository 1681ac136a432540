# `predicted_error_rate` was far too high at low rates

**Found** by comparison with estimates: 23,000 times at 7e-15.

**Cause.** [The conversion](../../prediction.md) of the walk sum S was fitted to sampled rates. Near threshold many walks share an error, so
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

## Uneven noise and long codes

**Found** by a tester (a model): over 100 times too high at local noise 1e-9 beside noisy pairs, and 34,000 times on a repetition code of distance 101.

**Cause.** A walk with one rare edge fails in proportion to that edge's probability, but counts as about its square root. The factor for the distance
belongs to surface codes.

**Fix.** The prediction is at most each of two bounds without fitted constants, in `estimation/rate_bounds.py`. The union bound adds each walk's own
failure rate, through a Fourier integral of walk sums. Alone, it left the tester's cut 509 times too high, because many walks share one rare edge.
The cut bound counts such an edge once: it adds the edges that close an odd cycle in a spanning forest of the likeliest edges.

| Case | Prediction over rate, before | After |
|---|---|---|
| Repetition codes of distances 51, 101 and 301 | 122, 34,000, 92,000 | 1.9, 1.9, 1.6 |
| Repetition code of distance 5 at 1e-8 | 379 | 2.0 |
| Five cut surface codes at local noise 1e-9 | 132 to 577 | 1.4 to 2.4 |
| About 160 random cuts of distances 3 to 7, at noise 1e-9 to 0.001 | 0.013 to 577 | 0.013 to 50 |

No bound moved one of these predictions below its rate. The planner's objective is unchanged. A verdict without shots now says that predictions can misorder cuts.

**Test.** `test_prediction_of_a_long_code_is_within_a_factor_of_twenty`, `test_prediction_of_an_uneven_chain_is_near_its_exact_rate` and
`test_noisy_pairs_that_cause_no_logical_error_do_not_raise_the_prediction`.

**Cost.** The summaries of the main job's six default plans took 1.3 to 1.8 s of CPU time each, before 0.9 to 1.6 s, in single runs. Their predictions are the same.

## What the second fit left open

The [third fit](prediction-of-wide-codes.md) has replaced the conversion, and the tests that this section names.

Both bounds are far too high on large surface codes. Prediction over estimate, from one estimation run each, of X memories with `graph` and `gate`:

| Rounds, noise, fidelity | Distance 21 | 31 | 37 | 45 |
|---|---|---|---|---|
| 10, 0.001, 0.96 | 3.7 | 8.2 | 24 | 25 |
| 20, 0.002, 0.97 | 6.9 | 17 | 41 | 82 |
| 10, 0.004, 0.97 | 10 | 43 | 330 | 560 |
| 5, 0.002, 0.95 | 20 | 140 | 240 | 1,000 |

One distance spans a factor of 40, so no other factor for the distance repairs this. Stopping it at 31 would make the first row 90 times too low.
Expected to fail: `test_prediction_of_a_wide_code_of_few_rounds_is_within_a_factor_of_twenty`.

The union bound orders the pair of the next test correctly, but is 310 and 1,600 times its rates. With either conversion, 3 of the fit's 254 pairs of cuts that differ by 1.5 times are misordered, the worst by 2.9 times. No
conversion of S can change that, and the other weights and features of [the first fit](../../prediction.md) ordered fewer pairs. Later changes of
the plans brought the rates of `test_prediction_orders_cuts_whose_rates_differ_by_a_factor_of_two` within 1.15 times of each other, so it passes,
although the prediction is no better. Expected to fail: `test_prediction_orders_cuts_with_and_without_shared_copies`, whose cuts have predictions
of 1.0e-4 and 1.6e-4, and sampled rates of 1.3e-4 and 0.9e-4.

With exact timing, `test_prediction_orders_cuts_whose_rates_differ_by_a_factor_of_two` failed again, and was marked as a fault of the prediction. That was wrong.
Its `graph` plan with `state` had 3.3e-8, against 1.1e-8 in release 0.4.0, and was another plan: 2,215 pairs instead of 2,199. Such plans scattered by several times
with any small change of the search's input, and the new timing was such a change. The [ported planner](../../planner-slots.md) removes that scatter, and the test
passes without a mark. Its two cuts now differ by less than 2 times, as in 0.4.0, so it guards that plan and no longer the order. The test of shared copies now pins its earlier `graph` cut, because the annealed cut no longer shows the misordering.
