# An audit that blocks on the hosts never moves to a worker (open)

**Found by** a tester (a model). A plug-in blocked on hosts, as if it waited for a device. Configurations with all of their shots were still
`running` after 270 s, beside two idle workers.

**Cause.** A sweep's first audit goes to a host, and leaves it only after failures. A stalled audit reports none.

**Reverted fix.** In 14bb2e2, a host counted as failing for an optional decoder while one of its audits with that decoder had stalled.
Another tester (a model) showed that this gave a wrong answer. A plug-in computed for 50 s in an external program, whose CPU time is not
counted, so a healthy host appeared to have stalled. The only worker was faulty and audited itself: after 32 s the configuration was `completed`
with 0 errors in 4,096 shots, where about 1.5% is right. A timeout cannot distinguish a blocked audit from a slow one, so the audit waits for the host.

**Test.** `tests/scheduler/test_audit_leases.py`: `test_an_audit_leaves_a_host_only_if_an_optional_decoder_blocks_there`, whose plug-in case is
an expected failure.

**Cost.** If a plug-in is installed on the hosts but blocks there, configurations that workers computed with it stay `running`.
