# A faulty worker's batch disputed a configuration that had computed it itself

**Found by** the developers (models), as a known limit. A configuration had reused some batches of a key, and had run the contradicted index on a correct machine.

**Cause.** No row said which of its batches were copies, so all counted as such.

**Fix.** `error_pages` lists the batches that a configuration has computed itself, and those are no copies. Batches from before ledger format 10 still count as possible copies.
A result that no machine can repeat within 10 minutes is still disputed, since nothing shows that it is right.

**Test.** `test_a_faulty_worker_disputes_no_configuration_that_computed_that_batch_itself` in `tests/ledger/test_disputes.py`.

**Cost.** None beyond those pages.
