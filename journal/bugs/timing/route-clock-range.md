# Measuring a route's pair time hung or refused

**Found by** a tester (a model), in the fix of [postponed requests](postponed-repeated-request.md), with `attempt_time` of 0,
0.1 s or 1 s.

**Cause.** The run's shot ended at time 0, so the pilot's check of the clock's range saw nothing, and 32-bit clocks overflowed. The
first guess of that range also left out the rounds of purification.

**Fix.** The shot ends with its last request, and the guess includes those rounds.

**Test.** `test_schedule_has_the_pair_time_that_shots_have`.
