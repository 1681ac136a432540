# An audit that blocks on the hosts never moved to a worker

**Found by** a tester (a model). A plug-in blocked on hosts, as if it waited for a device. Configurations with all of their shots were still
`running` after 270 s, beside two idle workers.

**Cause.** A sweep's first audit goes to a host, and leaves it only after failures. A stalled audit reports none.

**Reverted fix.** In 14bb2e2, a host counted as failing for an optional decoder while one of its audits with that decoder had stalled.
Another tester (a model) showed that this gave a wrong answer. A plug-in computed for 50 s in an external program, whose CPU time is not
counted, so a healthy host appeared to have stalled. The only worker was faulty and audited itself: after 32 s the configuration was `completed`
with 0 errors in 4,096 shots, where about 1.5% is right.

**Fix.** That attempt had two faults: it took 30 s without CPU time for a block, and it let the worker audit itself. Now an audit has blocked
after 120 s, and after 10 times the sum of its CPU time and the workers' longest lease (elapsed time times cores). That covers external programs,
devices and decoders that poll. It then also goes to a worker of another hostname, and never to the audited one. The host's audit keeps running, and
decides if it ends first. The sweep remembers the block, so that it waits only once.

**Tests.** `tests/scheduler/test_audit_leases.py`: `test_an_audit_leaves_a_host_only_if_an_optional_decoder_blocks_there` and the two after it.

**Cost.** After a block, two hostnames with one fault confirm each other, as they do if the hosts lack the plug-in. A new leader does not know the
workers' earlier times. With one hostname no independent result exists, so the configuration waits and its `reason` names the remedy.
A plug-in that spins on the hosts cannot be told from a slow one, so its audits stay there.
