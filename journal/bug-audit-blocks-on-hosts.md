# An audit that blocked on the hosts never moved to a worker

**Found by** a tester (a model). A plug-in blocked on hosts, as if it waited for a device. Configurations with all of their shots were still
`running` after 270 s, beside two idle workers.

**Cause.** A sweep's first audit goes to a host, and left it only after failures. A stalled audit reports none.

**Fix.** A host counts as failing for an optional decoder while one of its audits with that decoder has stalled. Audits with a built-in decoder
still wait for a host.

**Test.** `tests/scheduler/test_audit_leases.py`: `test_an_audit_leaves_a_host_only_if_an_optional_decoder_blocks_there`.

**Cost.** While that holds for every host, unverified workers audit each other.
