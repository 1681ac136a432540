# A damaged row of the leader blocked every snapshot

**Found by** a tester (a model).

**Symptom.** An empty host downloaded the leader's snapshot 1,183 times in 130 s and rejected each, while the leader stayed healthy.

**Cause.** `VACUUM INTO` copies rows without their checksums being checked, and only the receiver verified the copy.

**Fix.** The source verifies its snapshot, and reloads its replica if that fails, which ends its term. A receiver logs an unusable snapshot and waits 2 s.

**Test.** `test_a_flipped_bit_in_an_open_file_gives_no_wrong_read_or_snapshot`.

**Cost.** The source reads each snapshot once more.
