# A worker's plan could escape its audit

**Found by** a tester (a model), by reading: a refuted worker's plans stayed in use. A review for the same mistake found the other
three cases. A plan includes the decoder model, so a wrong one gives wrong counts on every machine.

| Cause | Fix |
|---|---|
| A plan did not name its worker, so a refutation reached only batches. | It does. The plan is replaced unless its configuration has completed, and is never copied again. |
| Only a batch's audit verified the plan. If hosts ran all batches, there was none. | A host's batch 0 opens an audit of the plan. |
| A straggler's repetition closed the audit, although it does not build the plan again. | With a worker's plan, only an audit's lease closes it. |
| The audit of another worker's batch could go to the plan's own worker. | That worker is an auditor of last resort, like the audited one. |

**Tests.** `test_no_configuration_completes_before_an_audit_of_its_workers_plan` and the two after it in
`tests/ledger/test_audits.py`, and `test_a_worker_does_not_audit_its_own_plan`. They use the real ledger and scheduler with simulated
machines. The cases were not reproduced on processes.

**Cost.** One more batch and build of the programs in the second and third case. With only two workers, hosts run more audits.
