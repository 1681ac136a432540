# Two odd numbers gave internal errors

**Found by** a tester (a model). A `Content-Length` with 5,000 leading zeros got 500, even without a token. A sweep with `circuit.noise`
and `qpu.protocol_error` of 1e-320 was accepted, and then its report and fits raised `OverflowError`.

**Cause.** `int` refuses over 4,300 digits, and counts the zeros. The noise scales computed `x ** -1`, which raises where a division gives infinity.

**Fix.** One function parses the header, without its zeros. The noise scales multiply by `x` instead.

**Cost.** None.

**Tests.** `test_a_content_length_may_have_leading_zeros`, `test_a_subnormal_noise_stays_in_its_noise_scale`
