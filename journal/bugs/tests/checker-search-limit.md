# The history checker reported digests as wrong when its search gave up

**Found by** a model that read the checker. A result does not name its batches, so the checker searches the subsets near a prefix
for its `outcome_digest`, up to 2,000,000 of them. Beyond 23 batches a right digest could lie outside, and was `wrong_digest`.

**Fix.** Committed batches only accumulate, so a list of batches with the same shot count names the one possible set, and the
checker uses it. Without such a list, an exhausted search is no verdict on the digest, and the counts must still be those of some
subset. Final results have one candidate, and the fault workload has at most 12 batches, so both are always checked exactly.

**Test.** `test_batches_far_from_a_prefix_are_no_violation`, whose first and third cases failed before.
