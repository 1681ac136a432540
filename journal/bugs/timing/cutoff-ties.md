# Rounding expired pairs that were exactly as old as the cutoff

**Found by** a tester (a model). With `attempt_time = cutoff = 1/1500`, 4.46 pairs expired in a shot instead of 2.46.

**Cause.** The cutoff was rounded down to ticks, and each run of attempts to the nearest tick.

**Fix.** Where a swapped or purified hop's cutoff is a whole number of attempts, its attempt time is rounded down to ticks that
float32 multiplies exactly, and the cutoff with it. A tolerance would have consumed pairs beyond the cutoff.

**Test.** `test_pair_that_is_exactly_as_old_as_the_cutoff_is_used`.

**Cost.** Such attempts are up to 0.2% shorter. Finer ticks would halve that, but refused some very long shots.

A second tester showed that rounding each hop alone broke ties between unequal links, by 6% of the duration. The route's common unit
is now rounded instead: `test_ties_with_the_cutoff_are_exact_on_unequal_links`.

A third tester found ties that still expired: at a success probability of 1, which was exempt from the rounding, and where the age includes
a round of purification (20.9 attempts instead of 11.6). Such routes are now rounded too, with their purification time:
`test_ties_with_the_cutoff_do_not_depend_on_the_unit_of_time`.

A fourth tester found a tie that expired with attempts of 1/57683 s. float32 rounds an odd time above 2^23 ticks plus 0.5 up to the next
even one, so the offset is now the largest float32 below 0.5: `test_fixed_pair_time_of_many_ticks_that_equals_the_cutoff_never_expires`.

Comparing expiry counts between units of time then showed two more cases:

| Case | Expired pairs a shot: 1 ms, 1/3000 s | Fix | Test |
|---|---|---|---|
| One hop's attempt time has no common unit with the cutoff, so no hop was rounded | 0.74, 1.21 | Each hop is first rounded alone | `test_ties_with_the_cutoff_are_exact_beside_an_unrelated_attempt_time` |
| Prefetched direct pairs | 0.090, 0.181 | An age within the rounding error above the cutoff becomes the cutoff | `test_prefetched_pair_that_is_exactly_as_old_as_the_cutoff_is_used` |

Rounding a direct link's attempts would not do, because a prefetch's lead is a local time. The pair's arrival moves instead, so no pair is
consumed beyond the cutoff. The tolerance is 2 ticks plus 2^-21 of the cutoff, up to four times that after expiries, and 0 if all
direct attempts are whole ticks. It is stored in a field that direct rows did not use: a new field would change the digest of every
timeline, and so the shots of every configuration.
