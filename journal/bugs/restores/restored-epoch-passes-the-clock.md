# After a restore, an earlier recovery replaced a later one

**Found by** a tester (a model), from reading the code, and shown on real processes.

**Symptom.** A cluster was recovered once, and later restored from a backup. Two recoveries that knew nothing of each other then got the same epoch. When the absent host
returned while another was down, its earlier history won, and a sweep that was acknowledged after the later recovery remained only in forks.

**Cause.** A forced epoch is the time in microseconds, or the highest epoch plus 10^6 if that is more. A restore added 10^12, which put the epoch 11.6 days ahead of the clock.

**Fix.** A restore adds 10^6, as a recovery does. The large gap once separated clients' positions, which the epochs' random labels have done since 0.4.

**Test.** `test_second_recovery_wins_after_the_restore_of_a_recovered_cluster`.

**Cost.** None. A clock that is far ahead during a recovery still has this effect, until the true time has caught up.
