# A refusal stated a fidelity that no pair had

**Found by** a tester (a model). `min_pair_fidelity = 0.995` was refused with "at most 0.9991", where every pair had 0.9913. With
`purification_rounds = "auto"`, the reason advised a budget of 0.97, although 0.995 was accepted.

**Cause.** The figure was the planner's, which omits `protocol_error`. The reason was that of the first candidate.

**Fix.** The figure comes from the engine's own recurrence. The reason lists each number of rounds that was tried.

**Test.** `test_refusal_gives_a_fidelity_that_pairs_reach`.

A reviewing tester found that a link's own fidelity was still advised for swapped pairs. That reason now says that they need a lower budget.
