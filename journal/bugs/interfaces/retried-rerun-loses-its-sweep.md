# The retry of a rerun got 410 although its sweep ran

**Found by** a tester (a model) in recorded histories, and shown by another on real processes.

**Symptom.** If the reply to a `rerun` was lost and its source was then deleted, the retry failed, and the caller never learned the new sweep's ID.

**Cause.** A retry was recognized by rebuilding the contents from the source.

**Fix.** A rerun stores its `source_id`. If the source is deleted, the sweep of the same user, key and source is the reply. The key alone would also match another request.

**Test.** `test_retry_of_a_rerun_gets_its_sweep_after_the_source_is_deleted`.

**Cost.** An optional field in ledger format 10.
