# A leader took its own stall for its followers' silence

**Found by** a tester (a model) on 40 real workers: a term ended without a fault, with "no majority of the hosts answers". That run left no trace of a stall, so the cause below is inferred from the code.

**Cause.** `Leader._monitor_quorum` slept for 0.25 s, and resigned if 1.25 s had passed since its last check. A stall of 1 s therefore ended the term before any answer was read,
although the followers wait for 1.25 s and then poll for 0.5 s.

**Fix.** The time by which that timer is late extends both the deadline and the age of the answers that count. Reads and commits need a majority's new answers as before.

**Test.** `test_leader_whose_timers_are_late_resigns_only_without_answers`

**Cost.** A leader that is cut off and stalls resigns later by the length of the stall.
