# A partial network fault of one host stopped the cluster

**Found by** a tester (a model), with three hosts in network namespaces. The first host lost its etcd ports, or packets above 1,400 bytes. No sweep was
acknowledged for as long as the fault lasted, which was over 2 minutes in each run.

| Cause | Fix |
|---|---|
| Candidates rank by name. The faulty host passed polls and promises, and started epoch after epoch. | After two failed epochs or ended terms in a row, a host does not stand for 8 s, and ranks last for 120 s. |
| Its etcd member started first, so it led the etcd of other hosts' epochs too. Heartbeats passed, and writes did not. | The coordinator starts its own member first. |
| If only its incoming large packets were lost, it kept its term, since the followers' small probes passed. | The probe has 2,000 bytes. |

With only the first fix, the loss of outgoing large packets still took 59 s and 70 s to pass. With the second it took 9 s, both directions 23 s, and blocked etcd ports 19 s.
The loss of incoming ones lasted until the third fix, and then took 9 s. These are single runs on a loaded machine, each counted from 3 s after the fault. The tester's case of 30% packet loss was not run again.

**Tests.** `tests/replication/test_failing_candidates.py` and `test_leader_that_gets_only_small_calls_is_replaced`. The order of etcd's members has no test,
since the simulation has no etcd leader.

**Cost.** See also [the regression](flapping-network-demotes-every-host.md). The leader receives up to 20 kB of probes a second.
