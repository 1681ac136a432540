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
