# A better link was refused with a cutoff below one attempt

**Found by** two testers (models). Two hops ran at a success probability of 0.5, and were refused at 0.9 and 0.99.

**Cause.** A hop started again exactly when its pair expired, so the hops lost their common phase and kept missing each other.

**Fix.** Hops with one attempt time and no purification start again after a whole number of attempts, as parallel pairs for
purification do.

**Test.** `test_swap_with_a_cutoff_below_one_attempt_needs_simultaneous_pairs`, against the closed form.

**Still open** for purified or unequal hops: `test_purified_or_unequal_hops_run_with_a_cutoff_below_one_attempt`. Not attempted.
