# The mean cost could exceed the budget

**Found.** It was a documented limit. A tester, a model, sampled 1.0260 s against `max_duration = 1.0143`, and 2.6247
ebits against 2.61.

**Cause.** The budget was compared with the pilot's mean, which has a standard error of up to a few per cent and also
chooses the plan.

**Fix.** Fresh shots with fixed seeds run until the mean plus five standard errors is within the limit, the mean is
certainly above it, or a work limit is reached. Only the first accepts. A refusal gives the bound, which then suffices.

**Test.** `tests/compiler/test_budget.py`, against closed-form means.

**Cost.** At least 4,096 more timelines for each plan that is checked against `max_duration`, or against `max_ebits`
with swapping or purification. A limit within five standard errors above the true mean is refused.
