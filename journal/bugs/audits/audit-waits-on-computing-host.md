# A computing host with little disk space never audited

**Found by** a tester (a model). A worker committed some batches and left. A host with 74 MiB free ran all other shots, and the
configuration stayed `running`.

**Cause.** Every host under its 256 MiB reserve returned audits, even one that writes the same programs for its own batches.

**Fix.** Only a host that does not compute returns them.

**Test.** `tests/scheduler/test_audit_leases.py`: `test_a_computing_host_without_disk_space_runs_an_audit`.

**Cost.** A computing host's audits may use its reserve, as its batches do.
