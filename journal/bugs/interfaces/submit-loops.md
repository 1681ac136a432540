# `submit` looped on a sweep that fails quickly

**Found by** a tester (a model). With a round trip of 1 s, one command added 20 sweeps.

**Cause.** The client skipped every failed sweep, also the one that it had just added.

**Fix.** The reply that adds a sweep has `Qpunet-Created`, and ends the search.

**Cost.** None.

**Test.** `test_submission_that_ends_within_a_round_trip_adds_one_sweep`
