# The commit pause after a host fails

## The problem

The target is 3 s, whichever host dies or pauses. A worker waited 6 s for a paused host, and the leader kept that host's leases for 3 s.
An election already takes 1.9 s after a pause: 1.25 s of silence, and 0.5 s of polling in which a late heartbeat still prevents it. Shortening either
would let a loaded machine cause elections, so the replication protocol is unchanged.

## A worker's host

| Option | Verdict |
|---|---|
| A session timeout of 1.5 s | A slow link or a busy worker would drop its leases, again and again. |
| A timeout that doubles after each use | A second fault soon after the first takes 6 s again. |
| After 1.2 s of silence, ask another host whether it gets an answer | Chosen. A wrong suspicion costs one connection, and that host also waits for the election. |

The leader drops a host after 1.5 s only if it answers no heartbeat either, and a new leader does not wait for a host that missed its election.

The first commit then came after 0.8 to 2.2 s, but the longest gap was still up to 4.8 s. A trace showed why: results are held at a lease's end, and a
worker of one core ran three leases of 1 s side by side. A machine's first lease is now one batch, its first window closes at once, and a worker's
leases last about 1.5 s together.

`benchmarks.cluster.worker_failover --trials 16`, on four cores of a machine with a load average of 50:

| Fault | Trials | Longest gap between commits |
|---|---|---|
| None | 1 | 1.3 s |
| The leader is killed | 8 | 1.3 to 1.9 s |
| The leader pauses | 5 | 2.0 to 2.1 s |
| The worker's host pauses, and does not lead | 3 | 2.0 to 2.7 s |

## Hundreds of workers

With 300 simulated workers, a lost leader paused commits for 6.0 to 11.3 s. The hosts' state had about 30,000 events, and the new leader leased nothing, not even an
audit, until it had applied them all. Hosts now send it in parts with the held batches first, audits start after the first part, and votes overtake the rest.
The pause was then 3.3 and 4.5 s in two trials, which **misses the target**. A lost follower paused commits for 1.2 and 2.0 s. All of these ran at load averages of 70 to 100 on 32 cores.

The hosts also listed their whole state every 50 ms during the election. That is fixed, but was not measured again.
Other leases still wait for the whole state, about 6 s here. A host could merge each window's holds, which are most of the events.
