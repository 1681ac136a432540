# Workers with one fault confirmed each other

**Found by** a tester (a model). On real processes, two workers with different hostnames that added one error to each batch
completed 8 of 8 configurations with wrong counts.

**Cause.** Any worker of another hostname could audit. Each host checked one result a minute, so 1,000 workers with one bad
library would have been refuted over hours.

| Option | Verdict |
|---|---|
| A host audits every configuration | Not built. 996 workers finish 3.9 reference configurations a second. At about 8 CPU seconds for a build and a batch, hosts would need 31 cores (an extrapolation). It would also leave a configuration's other workers to each other. |
| A worker audits after one audit by a host | Not built. A fault that passes admission depends on the circuit or the decoder. |
| In each sweep, every chain of audits starts at a host | Chosen. |

**Fix.** A worker is verified in a sweep once a host, or a verified worker, has reproduced its result there. Unverified workers
audit only what no host can. A refutation withdraws all verifications. They are not stored, since losing them only costs hosts'
audits. A worker that merely repeats a straggler's batch no longer passes its audit.

**Tests.** `test_workers_of_two_hostnames_do_not_confirm_their_shared_fault` on processes, and
`test_workers_that_all_have_one_fault_complete_no_configuration` with its neighbours.

**Cost.** The audits of one host without cores beside 40 simulated workers, with one batch a configuration:

| Sweeps x configurations | Before | After |
|---|--:|--:|
| 1 x 300 | 12 | 18 |
| 10 x 30 | 17 | 29 |
| 60 x 1 | 2 | 60 |

So hosts limit the rate of very small sweeps, and of a sweep that only one worker runs.

## Still open

- Two verified workers that get one fault during a sweep confirm each other. A host's next audit refutes one, the other loses
  its verification, and their results run again once both are refuted. A sweep that ends within that minute keeps wrong counts:
  `test_two_workers_that_get_one_fault_during_a_sweep_do_not_confirm_each_other`.
- A worker that miscounts only some batches: `test_a_worker_that_miscounts_only_an_earlier_batch_fails_its_audit`. Repeating k of
  n batches finds one wrong batch with probability k/n. For the 61 batches of a reference configuration that is 1.6% for one
  repetition and 51% for 31, and certainty halves the throughput. A comparison with the other batches' counts does not help:
  below a rate of 1e-4, a batch of 16,384 shots expects under 2 errors, so 0 is no outlier. Nor can a worker prove its count more
  cheaply than by a repetition, since the checker needs every shot's syndrome.

## Why no sample can close these

Take any rule that completes a configuration with a worker's batch b that no other machine has computed. In a second execution, that worker
adds 1 to the errors of b and is otherwise correct. The report is well formed, a correct worker could have sent it for another seed, and every other
message is equal. So the rule accepts it, or it also rejects correct counts. A hash of the per-shot results does not help, since the worker hashes
what it computed, and a check of s of n shots finds one wrong shot with probability s/n. A cryptographic proof of the computation would cost far
more than a repetition. A second worker's repetition fails in the same way if both have the fault.

| Guarantee | What it needs | Cost (extrapolated, not built) |
|---|---|---|
| No single faulty worker commits a wrong count | Every batch on two hostnames, and one stored attestation for each batch | A reference configuration on one worker runs 122 batches instead of 62, so sampling has 51% of its throughput. |
| Nor do two workers with one fault | Every batch on a host | Workers add no throughput. |
| The same for a plug-in | Exact comparison too | A plug-in with random predictions refutes every worker. |

Two partial steps were considered and not built. A host could take each sweep's last audit, but that checks one worker, and only a fault that
lasts. The auditor's count of a plug-in could be compared with the worker's whole sum, but that still needs about 3 errors in the audited batch
of at most 512 shots by default, so it finds nothing below a rate of about 0.5%.
