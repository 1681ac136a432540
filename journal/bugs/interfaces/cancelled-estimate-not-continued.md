# A cancelled estimate of an `[estimate]` table could not be continued

**Found by** a tester (a model). With a narrow sampled interval, a new request selected no configuration, and the estimate stayed
`cancelled`.

**Cause.** A request selected only wide intervals, although such an estimate does not depend on the interval. Had it been selected
with a looser precision, it would have become conditional and been skipped.

**Fix.** A request also selects these estimates, and they stay unconditional.

**Test.** `tests/deployment/test_agent_faults.py`: `test_a_cancelled_estimate_continues_although_the_sampled_interval_is_narrow`.
