# `predicted_error_rate` was up to 4,600 times off

**Found** by [comparison with estimates](prediction-too-high.md), and shown by a tester (a model): 104 times too high at distance 31 with 5 rounds. `plan` also named a cut that was predicted 1.6 times better, and had 1.25 times the errors.

**Cause.** Three, which 403 circuits with sampled or estimated rates showed. They were surface, toric, honeycomb and repetition codes and lattice surgeries, of distances 3 to 61 and 1 to 600 rounds,
with noise from 1e-9 to the threshold, uncut or under five kinds of plan.

1. The factor for each unit of distance used the uncut circuit's. A cut that halves the distance has half as many steps, so honeycomb codes and packed cuts were 100 to 4,600 times too high.
2. Near threshold, such a factor does not hold at all. It made thin codes too high.
3. A power of the walk sum is not proportional to the rounds, so long circuits were too low.

**Fix.** A class gets the lower of two power laws, each of degree 1 in the number of rounds. With S the walk sum up to three times the distance, N the nodes, and D a mean of the cut's and the uncut distance, weighted 3 to 1:

- at low noise, `0.118 S^(7/8) N^(1/8) 1.82^D / D`;
- near threshold, `0.167 S^0.311 L^0.162 M^0.527`, where L is the sum with linear weights and M the expected number of faults.

A graph with one walk gets its union bound. Outside the fitted distances, and on thin graphs beyond distance 22, the figure is `null` unless a bound is within 10 times. The planner's objective is unchanged.
Predictions now tie within 3 times instead of 1.3, which covers the worst misordering of the earlier fit.

| Circuits | Fit | `null` | Prediction over rate | Over 10 times off | Within 2 times | Deviation of ln |
|---|---|---|---|---|---|---|
| 403 of the fit | Before | 0 | 0.042 to 4,600 | 36 | 55% | 1.53 |
| | After | 38 | 0.045 to 31 | 2 | 78% | 0.69 |
| 55 drawn after it | Before | 0 | 0.14 to 440 | 2 | 62% | 1.28 |
| | After | 6 | 0.28 to 4.6 | 0 | 71% | 0.70 |

A first version of the constants had been checked on 102 other circuits, with one of them 27 times too low. Those then joined the fit, so the last rows are circuits drawn later still.
Rates below about 1e-3 are the mean of 1 to 8 estimation runs, and the others are Stim's and PyMatching's. Circuits that took over 20 s to plan and estimate were dropped.

| Tried, on the first 170 to 270 circuits | Deviation of ln |
|---|---|
| Two power laws with the uncut distance | 1.2 to 1.3 |
| With the mean length of a walk, or that of the likeliest walk | 1.0 to 1.4 |
| With the cut's own distance | 0.85 to 1.0 |
| With the weighted mean of both distances | 0.78 |
| The same, with L and M instead of a factor for the distance near threshold (chosen) | 0.73 |
| Its exponents rounded to sixteenths, for square roots | 0.78, and 10 times too low at distance 31 |

Wrong guess: that the likeliest walk's length would be the robust choice. Noisy pairs lengthen it without adding entropy. Walks up to twice the distance missed a chain of noisy pairs on a torus by 940 times.

**Test.** `tests/estimation/test_prediction.py`: `test_prediction_of_a_wide_code_of_few_rounds_is_within_a_factor_of_ten`, `test_prediction_is_proportional_to_the_rounds` and
`test_plan_orders_or_ties_cuts_with_and_without_shared_copies`.

**Cost.** Two distance-31 memories took 135 to 143 and 104 to 137 ms for the prediction, against 93 to 100 and 73 to 91 ms, in three alternating runs. That is under 1% of a plan. About one circuit in ten of this sample, which favours wide codes, has no figure.

## That fit was too low for the main job

**Found** by a developer (a model), on about 880 new circuits with sampled or estimated rates. The reference circuit at fidelities 0.93 and 0.95 was predicted 30 to 150 times too low, which no test or release showed.
Large phenomenological codes were up to 450 times too low, and cuts with nearly clean gates 10,000 times too low to 190 times too high.

**Causes.**

1. The fit's circuits were the quick ones. Its law near threshold fell too steeply with the distance, and ignored that a graph's threshold depends on its degree.
2. With uneven noise no power of a walk sum holds: a noisy edge is nearly free, and a rare one counts linearly.
3. The union bound had walks of up to twice the distance. A longer chain of noisy pairs put that "bound" 10,000 times below the rate.

**Fix.** The law near threshold has exponents that depend on the edges for each node, and a term for the distance. If an edge is 1,000 times likelier than the median one, a small graph instead gets its union bound,
times a fitted factor for the walks that one error defeats. That bound has walks of three times the distance. The law at low noise and the rule for `null` are unchanged.

| Circuits with a figure | Count | Over 10 times off, before | After | Root mean square of ln, before | After |
|---|---|---|---|---|---|
| Uncut, circuit noise | 143 | 1 | 2 | 0.67 | 0.75 |
| Uncut, phenomenological | 162 | 23 | 1 | 1.68 | 0.64 |
| Cuts up to distance 17 | 211 | 1 | 0 | 0.74 | 0.56 |
| Cuts with local noise of 1e-9 to 1e-4 | 253 | 40 | 6 | 1.94 | 0.91 |
| Cuts of distances 13 to 31, few rounds | 69 | 6 | 0 | 1.25 | 0.67 |
| The reference circuit and others of its size | 23 | 9 | 0 | 2.88 | 0.91 |
| Drawn after the fit, like the first four rows | 251 | 22 | 5 | 1.39 | 0.84 |

Rates without 10 sampled errors are the mean of 1 to 4 estimation runs.

**Tried.** One linear law in up to nine moments of the walks left 24 of 290 circuits over 10 times off. The union bound's law on all small graphs helped uneven noise as much, but was worse on uncut codes.
Refitting the law at low noise without the bound's gradient still left 24 uneven cuts off. Walks of five times the distance made the bound too loose.

**Test.** `test_prediction_of_a_large_cut_with_noisy_seams_is_within_a_factor_of_ten`, `test_prediction_of_noisy_pairs_beside_clean_gates_is_within_a_factor_of_ten`
and `test_prediction_of_a_large_code_near_threshold_is_within_a_factor_of_ten`.

**Cost.** The reference circuit's sums take 0.21 to 0.26 s instead of 0.18 to 0.21 s. Two noisy repetition memories of distances 17 and 21 went from 5 and 8 times too high to about 25.

## Still open

A fit has no guarantee. The law at low noise assumes a rotated surface code's number of walks. It is too high for those repetition memories (`test_prediction_of_a_noisy_repetition_memory_is_within_a_factor_of_ten`),
and large unrotated codes with phenomenological noise are up to 60 times too low.
Only an upper and a lower bound within 100 times of each other could guarantee the factor of 10. The union bound is 1e5 to 1e16 times the rate from distance 21 on, so that rule would leave no figure for the circuits that need one.
