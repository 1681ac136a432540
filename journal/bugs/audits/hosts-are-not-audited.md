# One miscounting host decided counts

**Found by** a reviewer (a model) who read the design. On three machines, one host with a faulty decoder library committed 25,600 errors for 0, without a flag.

**Cause.** Only workers' results were held for audits. A host's went straight to the ledger, and no vote could find a host wrong. A faulty host also
discarded every window of a plug-in that it audited, because a difference in counts ended the vote at once.

**Fix.** While another machine is connected, a host's plans, searches, batches and runs pass through the same windows as a worker's. Two machines decide.
An outvoted host is excluded, and its earlier results are repeated. See [the design](../../host-audits.md).

**Test.** `tests/scheduler/test_host_audits.py` and `tests/operations/test_faulty_host.py`.

**Cost.** None on one machine. The design has the figures for several.
