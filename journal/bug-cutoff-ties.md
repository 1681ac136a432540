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
