# Three faults while configurations wait for a larger machine

**Found by** a tester (a model), with hosts whose memory limits were too low for some configurations.

| How it showed | Cause | Fix |
|---|---|---|
| A restart of the only large host failed a running configuration. | The host counted as present once it sent updates, before its executor's session. | No work ends for lack of a machine until every host has such a session. |
| Ten waiting sweeps stopped their user's other sweep on idle cores. | Only the smallest background sweep was offered. | If a machine cannot start that one, it tries 16 others in turn. |
| Beside a drained host, a configuration stayed queued with a false reason. | The drained host counted as able to run it. | It still waits for that host, but `reason` has the failure and names the drain. |

**Tests.** `test_a_host_without_a_session_may_still_bring_a_machine`, `test_sweeps_that_wait_for_a_larger_machine_block_no_other_sweep` and
`test_a_configuration_that_only_a_drained_host_may_run_has_a_reason`.

**Cost.** An offer inspects up to 16 more sweeps of a user whose smallest background sweep cannot start.
