# A better link was refused with a cutoff below one attempt

**Found by** two testers (models). Two hops ran at a success probability of 0.5, and were refused at 0.9 and 0.99.

**Cause.** A hop started again exactly when its pair expired, so the hops lost their common phase and kept missing each other.

**Fix.** Hops with one attempt time and no purification start again after a whole number of attempts, as parallel pairs for
purification do.

**Test.** `test_swap_with_a_cutoff_below_one_attempt_needs_simultaneous_pairs`, against the closed form.

## Purified or unequal hops

**Cause.** Their pairs arrive on no common grid. Purified hops that are one attempt apart also stay so until the next failure, since
each makes a pair and lets it expire in the same time. So the better link was refused again.

**Fix.** Such hops are synchronized: the earliest possible pairs of all hops arrive at multiples of one period. The period covers
making a pair and letting it expire, because with a shorter one two hops could take turns for ever. The rule uses no later draw.

Attempts and milliseconds of a shot with one pair over two hops, with attempts of 1 ms and a protocol time of 0.7 ms:

| Hops | `cutoff` | `success_probability` | Before | After |
|---|---|---|---|---|
| Purified | 0.1 ms | 0.5 | Refused | 84, 29 |
| Purified | 0.1 ms | 0.999 | Refused | 4.0, 3.3 |
| 1 and 2 ms | 0.1 ms | 0.5 | 39, 28 | 14, 19 |
| 1 and 10 ms | 0.1 ms | 0.999 | 51, 52 | 2.0, 12 |
| 1 and 10 ms | 0.99 ms | 0.9 | 8.4, 14 | 2.9, 19 |

**Tried.** Synchronizing purified hops at every cutoff below one attempt doubled their time at 0.9 ms and a probability of 0.5, where
failures mix the phases anyway. Unreliable hops are therefore synchronized only below a quarter of an attempt.

**Test.** `test_purified_or_unequal_hops_run_with_a_cutoff_below_one_attempt` and `test_synchronized_hops_follow_the_documented_period`.

**Cost.** Of 324 compared settings, none is newly refused. The worst takes 1.5 times as long, since a retry waits for the next period.
A route that needs hundreds of attempts for one coincidence is still refused by the limit on draws, as one of equal hops is.
