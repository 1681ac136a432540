# An audit waited for ever beside a worker that could run it

**Found by** a tester (a model). With `max_errors` and a plug-in that blocks on the hosts, configurations asked for a worker of another
hostname although one was connected. A plug-in that spins on the hosts never counted as blocked.

**Cause.** The planner was excluded from the first audit in the list, even after an earlier audit had verified its plan. A spinning audit's
timeout grew with its own CPU time.

**Fix.** The leader stops excluding the planner once it has seen the oldest audit close. An audit also counts as blocked if it decodes no
shot for at least 8 minutes. A limit on CPU time was rejected: a slow host would hand its audits to workers that may share a fault. For that
reason an audit still waits if all workers have one hostname.

**Test.** `tests/scheduler/test_audit_leases.py`: `test_a_planner_audits_only_once_its_plan_is_verified`,
`test_an_audit_leaves_a_host_on_which_a_plugin_spins` and `test_an_audit_stays_on_a_host_that_decodes_slowly`.

**Cost.** If a decoder needs over 8 minutes on the hosts for its first shot, and 100 times as long as on the workers, unverified workers of
two hostnames audit each other.
