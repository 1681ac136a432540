# A `min_pair_fidelity` that no pair can miss made `max_ebits` refuse

**Found by** a tester (a model). One gate over two hops with `max_ebits = 2` and `min_pair_fidelity = 0.5` was refused for 2.00003
ebits.

**Cause.** The bound added unseen retries whenever that limit was set.

**Fix.** It adds them only if a pair of the greatest possible age could miss the limit.

**Test.** `test_min_pair_fidelity_that_no_pair_can_miss_adds_no_ebit`.

A second tester showed that a loss linear in the age still refused long cutoffs. The check now uses `find_max_age`.
