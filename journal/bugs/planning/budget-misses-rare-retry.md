# A budget below the true mean was met if retries were rare

**Found.** By a tester (a model). One purified pair of fidelity 0.9999 used 2.00028 ebits against `max_ebits = 2`.

**Cause.** None of the first 4,096 shots had a retry, so the standard error was 0.

**Fix.** Where the links allow a retry, the bound also counts 15 retries that the sample may have missed.

**Test.** `test_budget_that_only_a_rare_retry_exceeds_is_refused`.

**Cost.** A limit within about 1.4e-5 retries a shot above the true mean is refused.
