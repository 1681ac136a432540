# One pause of a saturated host disconnected most workers (partly open)

**Found by** a model, in `many_workers --workers 2000`: requests failed, and throughput fell.

**Cause.** A trace of stalls and streams showed a collapse that sustains itself. A full garbage collection takes 1.4 to 2.9 s in an agent of about 1 GiB. Three timeouts of under 2 s then each answer with more work.

1. Workers leave a host that is silent for 1.2 s, and answers no other host in 0.5 s. Their connections become garbage, and their handshakes load the other hosts.
2. A host that misses its leader for 1.25 s ends its stream, and sends its whole state again, even to the same leader. Nothing but audits is leased meanwhile.
3. The leader drops the stream of a host that is silent for 1.5 s, with the same effect.

**Fix.** A host keeps its stream until a call fails or another host leads. The other timeouts grow with the host's number of workers, as what it costs to act on them does.
A stream's first events are applied in slices of 25 ms instead of 10.

`many_workers --workers 2000 --seconds 50`, one run each, with all processes on 5 vCPUs of a busy machine. These changes were measured only together. "Before" already had the longer slices, and a longer timeout for a host that still answers heartbeats.

| | Before | After |
|---|---|---|
| Cores in use, by period | 24, 16, 3% | 16, 22, 13, 22% |
| Failed requests without a fault | 36 in 150 s | 0 in 200 s |
| Reads in the third period, median and p99 | 4.4 and 19.1 s | 0.9 and 2.7 s |
| After the leader is killed: failed requests, and the commit pause | 125, 10.7 s | 133, 17.1 s |

With 1,000 workers, the use was 43, 33 and 50% before and 42, 36 and 59% after. Killing the leader failed 33 and 3 requests, and paused commits for 8.3 and 6.6 s.
Both runs then had a second election, the later one after a collection of 1.9 s.

**Tests.** `test_a_host_repeats_its_state_only_for_another_leader`, `test_a_host_with_many_workers_keeps_its_leases_through_a_pause_of_3_seconds` and `test_a_worker_tolerates_more_silence_of_a_host_with_many_workers`

**Cost.** With 1,000 workers on three hosts, a worker that loses power is noticed after about 13 s instead of 6, and workers leave a paused host after about 3.4 s instead of 1.2.

## A follower that kept its leases without a leader

**Found by** a model that reviewed this fix. A firewall dropped the connections to one follower, which could still call the leader. The running sweep had not ended after 150 s, and 0.5.0 ends it in 4 s.

**Cause.** That follower had no leader, so it committed nothing. But none of its calls failed and no other host led, so it kept its stream and its leases.

**Fix.** A host also ends its stream after 5 s without a leader, which is when it sends its workers away. The sweep then ended after 8 s.

**Test.** `test_a_host_that_its_leader_cannot_call_ends_its_stream`

## Open

- **A new leader grants only audits until it has every host's state.** That took 30 s with 2,000 workers, and 28 s with 1,000. There, applying the events had under a fifth of the leader's profile, mostly for loading their configurations. Reads had as much. A timeout would be safe for counts, but would lease running work again to the hosts that are already saturated, so it was not tried. `test_a_new_sweep_starts_while_another_host_sends_its_state` is expected to fail.
- **A full garbage collection of over about 1.75 s deposes the leader.** One of 2.8 s did so after the failover above. CPython 3.11 cannot divide it, so the agent needs fewer tracked objects, or its workers need another process.
- **Throughput falls with twice the workers.** All three agents are saturated in both cases. From second 100 to 150, 2,000 workers sampled a third of what 1,000 did, since all of them plan first.
