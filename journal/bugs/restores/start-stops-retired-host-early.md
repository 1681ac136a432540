# `cluster up` stopped a retired host before its revocations were fetched

**Found by** a tester (a model). A former host returned after a restore and was retired. In 5 of 15 attempts, a token that only it
knew to be revoked stayed valid in the restored cluster.

**Cause.** A host that retires itself stays for 3 s, so that restored hosts can call it. `cluster up` failed as soon as it saw the
marker, and stopped the watchdog that it had started.

**Fix.** The launcher waits until the retired hosts have stopped by themselves, for at most 30 s.

**Test.** `tests/deployment/test_later_hosts.py`:
`test_start_lets_a_retired_host_stop_by_itself`.

**Cost.** That `cluster up` fails 3 s later.
