# One wrong batch could move a rate without bound

**Found by** testers (models). A worker that was wrong in one decoder call committed 512 errors for 0. A reviewer (a model) also saw that the ledger compared two
results of one batch only by their shots, so different errors passed.

**Cause.** Audits chose their sample without looking at the counts, and the ledger kept no errors by batch.

**Fix.** Audits also repeat outliers and an estimate's largest run: see [the design](../../outlier-audits.md). The ledger keeps each batch's errors in `error_pages`,
and a duplicate with other errors disputes it. Entries say whether they are comparable, so records of format 9 replay as before.

**Test.** `tests/scheduler/test_outliers.py`, and `test_a_duplicate_with_other_errors_disputes_its_batch` in `tests/ledger/test_disputes.py`.

A count above its shots, which the scheduler's simulation produces, has an infinite deviance; it first raised a domain error.

**Cost.** About 10 bytes a batch in the ledger, before compression, and under 0.1 further audits for 61 batches. Small miscounts still pass.
