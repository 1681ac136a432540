# Deleting a sweep during its repetition broke the leader's scheduler

**Found by** a tester (a model), with random deletions and elections while a faulty worker's results were repeated.

**Symptom.** `AssertionError` in the leader's periodic review, whenever a purge removed a record whose repetition was still open.

**Cause.** That review discards the record's window, and the code for discarding assumed that a host holds the results. A repetition has no host.
No test had a deletion together with the scheduler.

**Fix.** Only a hold needs a host. A lease that asks for the plan of a deleted sweep now gets an ordinary error too.

**Test.** `test_deletions_during_the_repetitions_change_no_dispute`. With 200 seeds, exactly the remaining copies of the wrong batch were disputed.
