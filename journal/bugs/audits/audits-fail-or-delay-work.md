# Audits failed correct work and held up other users

Found by a tester (a model), on hosts with `--cores 0`.

- A host that lacked a plug-in's device, or the address space for a batch, failed a configuration that a worker had finished.
  A host's failure was a verdict even in an audit, and `MemoryError` counted as the configuration's fault. Now a failed audit only
  excludes its auditor, unless a worker's plan could not be built, and `MemoryError` means that the machine is too small.
- Two long audits took a host's only slot, and another user's job of 0.2 s waited for 49 s. Now each user gets one audit
  beyond the slots, up to 8 on a machine.
- A replay for `samples` that contradicted a committed batch replied 409 and left the wrong counts. It now refutes the batch.
- By its reading, a tighter request for an estimate that was being replaced was lost. The replacement now takes the new precision.

Tests: `tests/scheduler/test_audit_leases.py`, `test_a_tighter_request_reaches_the_replacement_of_an_estimate` and `test_a_replay_refutes_a_batch_that_no_audit_repeated`.

Cost: a host with `--cores 0` may run 9 audits at once. If no other machine can run an audit, its worker audits itself.
