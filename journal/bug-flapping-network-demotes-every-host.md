# A flapping network demoted every host

**Found by** a tester (a model), as a regression of [the demotion](bug-faulty-host-wins-every-election.md). All links of three healthy hosts failed for 2.5 s after each 6 s.
From the fifth cycle on nothing was acknowledged, and a later failover took 8.3 s instead of 1.0 s.

**Cause.** Every ended term counts as a failure, so each host was demoted in turn. Each then waited for 8 s of successful polls, although no other host would stand sooner.

**Fix.** `ReplicaReport.is_demoted` makes the demotion relative. A demoted host waits only while its poll has a host that is not demoted and can lead.
Among equal candidates it ranks last, and no host leaves the election to a demoted predecessor.

**Rejected** without a trial: ignoring a term whose next poll fails too. A lossy link of one host also fails polls, and that host must be demoted.

**Test.** `test_a_flapping_network_has_a_leader_in_each_connected_interval`, with 3, 5 and 7 hosts.

**Cost.** Reports have one more field, with a default. If all hosts are demoted, a faulty one wins by its name until another's demotion ends, within 120 s.
