# An audit waited for ever for hosts that kept failing it

**Found by** a tester (a model). A configuration had all of its shots and an idle worker, and stayed `running`: when its batch had
to span three small hosts of which one was down, and when the hosts had 60 MiB of disk. In the second case each attempt also
filled the ledger's disk, and ended the leader's term.

**Cause.** A transient failure excludes a host only for seconds, so the hosts always counted as able to audit. An audit wrote its
programs without regard to the ledger's reserve of disk space.

**Fix.** A machine that has failed for 15 s goes to the end of the list of auditors. A host below its reserve returns an audit
before it writes anything.

**Tests.** `test_an_audit_leaves_a_host_that_keeps_failing_it` and
`test_a_host_without_disk_space_returns_an_audit_before_it_writes_programs` in `tests/scheduler/test_audit_leases.py`.

**Cost.** While all hosts fail and there is no other worker, a worker audits itself, which misses a lasting fault.
