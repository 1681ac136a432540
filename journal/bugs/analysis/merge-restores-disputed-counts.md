# `merge` restored disputed counts

**Found by** a tester (a model). A directory that was saved before a dispute made all five results valid again, and won over a rerun in three. `merge` and `estimate` also exited with 0.

**Cause.** Only the copy with the flag was dropped, and the order of digests chose between runs that contradict each other. Neither command looked at the configurations' flags.

**Fix.** The flag spreads to runs of the same source, and to equal counts that were reused. Two complete runs of one stream with different digests are both disputed. A rerun that confirms the counts stays valid.

**Cost.** None.

**Test.** `test_a_file_that_was_saved_before_a_dispute_does_not_restore_its_counts` and the next one

**A second tester** (a model) showed that a disputed estimate replaced the right one of a rerun that reused its shots. An estimate is now a copy only with the same source or rate.
