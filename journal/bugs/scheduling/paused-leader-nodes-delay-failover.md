# A paused leader's nodes prolonged the failover

**Found by** the fault tests. Failover took over 5 s in 7 of 64 trials.

**Cause.** On one machine, batches kept going to the paused leader's nodes. Their detection began only at their first use after
the election.

**Fix.** A host probes the nodes of a leader as soon as it loses that leader, so that detection and election overlap.

**Test.** `tests/gangs/test_gang_faults.py`: `test_nodes_of_a_lost_leader_are_found_before_a_batch_uses_them`.

**Cost.** A few probes at each change of leader. The gain of this change by itself is not recorded.

**Not the only cause;** see [bugs/scheduling/estimates-regain-priority.md](estimates-regain-priority.md). On an idle machine, three runs of 110 s alternated with 0.3.0. The worst times were 5.5, 5.7 and 5.2 s, against 10.0, 4.4 and
6.8 s. In the logs of four slow cases on a busy machine, the new term began within 1.9 s, a request had committed by 2.6 s, and the paused
nodes were known by 2.9 s. The rest passed before the probe's next batch. In three of the four, no survivor retried a batch, so their cores were
probably compiling other sweeps. That was not confirmed. The runs had 63 to 71 sweeps, against 81 to 103 with 0.3.0 and its own harness.
