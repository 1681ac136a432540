# The audit of a plan ignored its shots, and a reused batch could skip it

**Found by** a tester (a model), by reading. A review for the same mistake found the second case. Both were reproduced on the real
state machine, not on processes.

| How it showed | Cause | Fix |
|---|---|---|
| An auditor that computed other shots than the host's batch 0 confirmed a worker's plan. | That audit compared nothing. | Other shots refute a worker. If the auditor is a host, all shots run again. |
| A smaller configuration completed with an unverified plan. | It reused only batches of a worker that had passed, while the source's oldest audit, which verifies the plan, was open. | A reused batch of a worker's plan needs an audit while its source has any open one. |

The ledger has only the shot digest of a host's single batch, so the first audit cannot compare the tally.

**Tests.** `test_the_audit_of_a_plan_compares_its_shots_with_the_hosts` and the next one in `tests/ledger/test_audits.py`.

**Cost.** One more audit in the second case. Ledger format 6 has `Attestation.has_worker_plan`, so earlier entries apply as before.
