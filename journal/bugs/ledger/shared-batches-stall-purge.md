# Deleting many shared batches deposed the leader

**Found by** a tester (a model).

**Symptom.** Deleting a cancelled sweep of 90,000 small batches stopped all replies for 2 to 4 s, and caused one or two elections.

**Cause.** One step deleted all shared batches of a key. It also copied the set of the remaining keys for each page of the queue for eviction, which is quadratic.

**Fix.** Without the copy, the step still took 0.6 s of CPU time, and its checkpoint 4.3 s. So `PurgeSweeps` now names a limit of 4,000 shared batches.
The excess is deleted before its configuration, as an eviction would delete it, so no batch outlasts the record of its audit or dispute. A stored entry has no limit, and replays as it did.

**Cost.** A new field in ledger format 10.

**Test.** `test_one_step_deletes_a_bounded_number_of_shared_batches`.

The original case still deposed the leader, by [a second cause](audit-records-stall-purge.md).
