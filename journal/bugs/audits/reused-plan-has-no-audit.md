# A worker's plan had no audit if all of its batches were reused

**Found by** a tester (a model), by reading. On real processes, a worker reported `ebits_per_shot` too low by 1 for a configuration that
differed from a finished one only in a slack `budget`. It completed with that figure. A wrong cut passes in the same way if an
earlier configuration has run it, for example without the budget.

**Cause.** Only a new batch 0 opened the audit of a plan. Two earlier fixes added single figures to the reuse key instead.

**Fix.** `Plan.needs_audit` marks a worker's new plan, and each copy of one that has not passed its audit. A reused prefix or batch 0 then opens
the audit. `ReuseConfiguration` copies no such plan. A copy of an audited plan still completes at once.

**Tests.** `test_a_wrong_plan_whose_batches_are_all_reused_is_replaced` on processes. In `tests/ledger/test_audits.py`,
`test_a_workers_plan_with_only_reused_batches_has_an_audit` and the two after it.

**Cost.** One search, build and batch on an auditor for each such plan. Ledger format 8: earlier plans lack the field, so their entries apply as before.
If the reused batch 0 is itself wrong and a worker audits it, that correct worker is refuted. A host then takes the audit and refutes the batch.
