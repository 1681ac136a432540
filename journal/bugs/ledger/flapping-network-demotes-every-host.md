# A flapping network demoted every host

**Found by** a tester (a model), as a regression of [the demotion](faulty-host-wins-every-election.md). All links of three healthy hosts failed for 2.5 s after each 6 s.
From the fifth cycle on nothing was acknowledged, and a later failover took 8.3 s instead of 1.0 s.

**Cause.** Every ended term counts as a failure, so each host was demoted in turn. Each then waited for 8 s of successful polls, although no other host would stand sooner.

**Fix.** `ReplicaReport.is_demoted` makes the demotion relative. A demoted host waits only while its poll has a host that is not demoted and can lead.
Among equal candidates it ranks last, and no host leaves the election to a demoted predecessor.

**Rejected** without a trial: ignoring a term whose next poll fails too. A lossy link of one host also fails polls, and that host must be demoted.

**Test.** `test_a_flapping_network_has_a_leader_in_each_connected_interval`, with 3, 5 and 7 hosts.

**Cost.** Reports have one more field, with a default. If all hosts are demoted, a faulty one wins by its name until another's demotion ends, within 120 s.

**Review.** Another tester (a model) found two regressions of that fix. Demoted hosts waited for ever for an undemoted one that answers but cannot call.
Once all were demoted, a faulty one retried before the promises expired, for an outage of 100 s. The tester's proposal replaced the rule: the 8 s count from a host's
own last failure, whatever the others do. The tests are `test_demoted_hosts_do_not_wait_for_a_host_that_cannot_call` and `test_a_faulty_host_yields_to_demoted_hosts`.
In the simulation, a network that is down for 2.5 s and up for 3 s now has a leader for 84% of the connected time instead of 92%.
