# A worker's runs could be reused after their record was purged

**Found by** a tester (a model), by reading, and confirmed on the state machine.

**Symptom.** Two deleted sweeps hold the same estimate runs, and are purged in different steps. An estimate that starts between those steps
reuses the runs, but the record for their repetition is gone. Had the worker later proved faulty, nothing would have disputed that estimate.

**Cause.** The record passes only to a holder that is not deleted, but the runs stayed for any holder. Batches already had a rule for this.

**Fix.** The runs go once no undeleted holder remains.

**Test.** `test_no_run_is_reused_once_its_record_for_a_repetition_is_gone`.
