# `predicted_error_rate` is far too high at low rates

**Found.** By comparison with estimates: 23,000 times at 7e-15.

**Cause.** [The conversion](prediction.md) was fitted to sampled rates, and gives a chain of faults too small an
exponent.

**Tried.** A monotonic correction would keep the order of cuts, so exact rates of repetition codes were compared.
Predictions of 7.4e-6, 1.1e-6, 1.7e-7 and 3.7e-8 were 248, 93, 160 and 1,069 times too high, while a surface code's
1.4e-5 is 11 times too high. No function of the prediction alone is right for both. Features of the plan had already
made the order worse.

**Still open.** Expected to fail: `test_prediction_of_a_low_rate_is_within_a_factor_of_ten`.
