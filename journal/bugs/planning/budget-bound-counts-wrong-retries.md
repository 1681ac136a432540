# A budget's bound counted the wrong retries

**Found by** a tester (a model), who checked the bound's term for unseen retries. `max_ebits = 3` ran with 3.000047 on three hops,
and a purification that cannot fail was refused at its exact cost.

**Cause.** The term assumed that exactly the purified routes can lose ebits.

**Fix.** Ebits can be lost if a purification can fail, or if a purified or swapped pair can wait and expire.

**Test.** `tests/compiler/test_budget.py`: `test_budget_that_only_an_expired_swapped_pair_exceeds_is_refused` and
`test_budget_of_a_purification_that_cannot_fail_is_met`.

A second tester (a model) showed that `min_pair_fidelity` also discards a finished pair on two hops, so that counts too:
`test_budget_that_only_a_discarded_two_hop_pair_exceeds_is_refused`.

**Cost.** A budget that equals the cost without retries is refused, however unlikely a retry is.
