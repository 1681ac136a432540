# A better link was refused with a cutoff below one attempt

**Found by** two testers (models). Two hops ran at a success probability of 0.5, and were refused at 0.9 and 0.99.

**Cause.** A hop started again exactly when its pair expired, so the hops lost their common phase and kept missing each other.

**Fix.** Hops with one attempt time and no purification start again after a whole number of attempts, as parallel pairs for
purification do.

**Test.** `test_swap_with_a_cutoff_below_one_attempt_needs_simultaneous_pairs`, against the closed form.

## Purified or unequal hops

A [due time](../../short-cutoffs.md) fixed these later.

**Cause.** Their pairs arrive on no common grid. Purified hops that are one attempt apart also stay so until the next failure, since
each makes a pair and lets it expire in the same time. So the better link was refused again.

**Tried and undone.** Such hops were synchronized: the earliest possible pairs of all hops arrived at multiples of one period. The period covered
making a pair and letting it expire, because with a shorter one two hops could take turns for ever. The rule used no later draw.

Attempts and milliseconds of a shot with one pair over two hops, with attempts of 1 ms and a protocol time of 0.7 ms:

| Hops | `cutoff` | `success_probability` | Unsynchronized | Synchronized |
|---|---|---|---|---|
| Purified | 0.1 ms | 0.5 | Refused | 84, 29 |
| Purified | 0.1 ms | 0.999 | Refused | 4.0, 3.3 |
| 1 and 2 ms | 0.1 ms | 0.5 | 39, 28 | 14, 19 |
| 1 and 10 ms | 0.1 ms | 0.999 | 51, 52 | 2.0, 12 |
| 1 and 10 ms | 0.99 ms | 0.9 | 8.4, 14 | 2.9, 19 |

Synchronizing purified hops at every cutoff below one attempt doubled their time at 0.9 ms and a probability of 0.5, where
failures mix the phases anyway. Unreliable hops were therefore synchronized only below a quarter of an attempt.

**Why it was undone.** A tester (a model) found three regressions:

- Routes took up to 4 times as long. Hops of 1 and 5 ms with a cutoff of 0.9 ms took 22 ms instead of 12, since the fast hop attempted
  once per period and missed every second pair of the slow one.
- The wait for the next period added one period per iteration, so a refusal at a probability of 1e-6 took over 50 s instead of 3 s.
- An estimate on hops of 1 and 10 ms with a probability of 0.99 was refused after minutes, because `_add_joint_strata` did not converge.

Bisection removed the second, with equal results. Two narrower rules were measured for the first, on 527 random routes:

| Rule | Over 1.5 times the unsynchronized time | Worst | Refused |
|---|---|---|---|
| No synchronization (kept) | | | 179 |
| As above | 28 | 4.0 | 56 |
| A period of one longest attempt for a hop that fits in it | 12 | 3.0 | 56 |
| Unpurified hops only below a quarter of an attempt | 1 | 1.9 | 57 |

The last rule with bisection is the best start for another attempt, but it still synchronizes the route of the refused estimate.

Purified hops also lose their phase at a cutoff of a few attempts, since their cycle includes the protocol time. Synchronizing reliable ones
whose shortest time is over 2 cutoffs let only 18 of 82 refused routes run.

**Tests.** `test_fast_hop_is_ready_for_every_attempt_of_a_slow_hop`, `test_route_with_very_lossy_unequal_hops_is_refused` and
`test_repeated_retries_of_unequal_hops_are_estimated`. Expected to fail: `test_purified_or_unequal_hops_run_with_a_cutoff_below_one_attempt`
and `test_purified_hops_run_with_a_cutoff_below_the_protocol_time`.

**Cost.** About a quarter of those 527 routes ran only with synchronization, and are refused again.
