# `predicted_error_rate` was negative, or above 1

**Found by** a tester (a model): -0.092 for a surface code of distance 3 with a link of fidelity 0.5, and 1.09 with 10 rounds.
`fit`, `merge` and `results` rejected the whole `results.json`, and the estimate failed with a `TypeError`.

**Cause.** A walk that reaches the boundary must end there. The kernel zeroed the boundary's sum, but not the messages that had arrived, so each
left again with the opposite sign. With positive weights, the floor at 0 removed those terms. The union bound's signed weights have no floor, so its
integral was wrong wherever a cosine was negative. The suggested `walk_sum / 2` for a negative integral would have kept the wrong positive ones.

**Fix.** With signed weights, the messages into a walk's ends are zeroed. The planner's objective has positive weights, and keeps its bits.
A stored prediction outside 0 to 1 is read as `null`, from the ledger and from files.

**Test.** `tests/estimation/test_prediction.py`: `test_walk_sum_with_a_negative_weight_equals_the_enumeration` and
`test_prediction_with_very_noisy_pairs_is_a_probability_near_the_rate`. For stored values, the tests named `..._is_no_probability_...`.

**Cost.** One more pass over the edges for each length of a signed sum. Predictions change where the union bound was the lowest figure.
