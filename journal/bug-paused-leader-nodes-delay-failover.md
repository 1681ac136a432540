# A paused leader's nodes prolonged the failover

**Found by** the fault tests. Failover took over 5 s in 7 of 64 trials.

**Cause.** On one machine, batches kept going to the paused leader's nodes. Their detection began only at their first use after
the election.

**Fix.** A host probes the nodes of a leader as soon as it loses that leader, so that detection and election overlap.

**Test.** `tests/gangs/test_gang_faults.py`: `test_nodes_of_a_lost_leader_are_found_before_a_batch_uses_them`.

**Cost.** A few probes at each change of leader. The gain of this change by itself is not recorded.
