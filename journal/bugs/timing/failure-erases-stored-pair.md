# A failure erased stored pairs under `min_pair_fidelity`

**Found.** By a tester, a model. With `failure_rate = 5` and a prefetched pair, a budget of 0.98 completed with a pair error rate of 0.127 and no erased pair in its result.

**Cause.** The budget knew two causes of erased pairs. A failure of a QPU that stores a half is a third.

**Fix.** Under the budget, a pair with an end that can fail never waits: it has no prefetch timer, and `preparation_limit` is 0. A plan file's timer for it is refused.
Without the budget, `erased_pairs_per_shot` counts such pairs. Discarding the erased pair instead would make times depend on failures, which shared timelines rule out.

**Cost.** That combination of keys loses prefetching, and times its resets by mean waits.

**Test.** `test_budget_stores_no_pair_on_a_qpu_that_can_fail` and its neighbours; `test_pair_that_a_failure_erases_in_storage_is_counted_once`.
