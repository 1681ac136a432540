# Estimates missed rare retries, failed purification and rare expiry

**Found by** a tester (a model). A code waited only if a link with `success_probability = 0.999` failed twice. Its rate is 1.2e-7, and
the estimate was `completed` with 4e-15. A rarely failed purification round did the same.

**Cause.** The pilot looked for unusual waits by stretching sampled timelines, none of which had a retry or an expired pair. Purification
outcomes were not among a shot's kept draws, so no move could retain a failed round.

**Fix.** One kept exponential draw decides all purification rounds up to the next success. The simulator's own bits are unchanged.
*Scaled* levels multiply these draws and those of reliable links, and *expiring* levels shorten the cutoff. Both also take over where
stretched levels cannot reach a wait. The estimator's version is 4.

**What failed.** A probe that retried every pair at once, and cutoffs shorter than a route's own time, together refused 3 of 20 ordinary
surface codes of distance 7. The probe now thins its retries until their probability is not negligible, and a cutoff stays above the
observed time of a pair. Stretching also shortened a prefetch's lead, which made a deterministic link late at every level but the real one.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_retries_of_a_reliable_link_are_found`,
`test_rarely_failed_purification_is_found` and `test_wait_for_a_rarely_expired_pair_is_found`.

**Cost.** Runs of the tests' circuits take 1 s or more. Ordinary codes only pay for the pilot's probes.
