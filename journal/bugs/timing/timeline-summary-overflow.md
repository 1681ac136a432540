# A shot of over 2^53 ticks failed with a `ValueError`

**Found by** a tester (a model). It takes a success probability of 3e-8 and gates of 30 ns.

**Cause.** In float64, the last time fell beyond the summary's last bin.

**Fix.** The bin's index is clipped.

**Test.** `test_shot_of_more_ticks_than_float64_holds_has_a_summary`.
