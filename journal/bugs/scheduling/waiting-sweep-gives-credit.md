# A sweep that waited for a decoder gave credit to others

**Found by** a tester (a model). A user with one long sweep got 12% instead of half, beside one who submitted sweeps in sequence.

**Cause.** A returning user started at the lowest virtual time, which was that of the user who could not run. That user also kept the credit for a later sweep.

**Fix.** A user keeps their virtual time, and starts no lower than the lowest user with runnable work.

**Tests.** `test_a_sweep_that_waits_for_a_decoder_gives_no_credit_to_other_users` and `test_a_waiting_sweep_saves_no_credit_beside_large_families`.

**Cost.** A debt from idle cores now outlasts its sweep. It does not delay a job of under 10 CPU seconds.
