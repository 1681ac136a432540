# A configuration used one machine after an equal one had ended

**Found by** a tester, which is a model. It was submitted while an equal configuration was nearly finished, and then ran on one of three machines.

**Cause.** Equal configurations share a count of committed batches, from which the scheduler estimates their remaining work. The count outlived the
configuration that had reached it. The new one seemed to have one batch left, so no further machine joined it.

**Fix.** The count is taken again from the remaining configurations when one ends.

**Limit.** Single batches that the ledger [no longer keeps](../../../docs/promises.md#reuse) are computed again, as before.

**Test.** `test_a_configuration_uses_every_machine_after_an_equal_one_has_ended` in `tests/scheduler/test_share_violations.py`.
