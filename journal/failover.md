# Slow failovers

## Problem

`python -m faults run failover` loses the leader, and times the next batch of one endless configuration, the *probe*.
The cluster has one core, and three other users keep it full. At 70e37eb, 7 of 64 trials had missed the target of 5 s.

## A wrong guess

The paused host's nodes were often first used about 5 s after the pause, which is the timeout of a file transfer. So the
guess was a transfer from the paused leader. A trace of every lease and of every call over 0.55 s showed no such wait.
The next term began 1.7 to 2.4 s after a pause and 0.2 to 0.5 s after a crash. Other users' results were then committed
while the probe had no lease. So the replication protocol needed no change.

## Three causes

| Cause | Seen | Change | Its own gain |
|---|---|---|---|
| Two users overloaded the machine in turn. Each may start a lease on a full machine while it is behind the other, so the load stayed at 2. A third user needed a lag of up to 30 CPU seconds for each of them. | The probe's first lease came 8.6 s after the election. | No overload lease while a user who is further behind waits without a lease (d5ad642) | In the scheduler's simulation, the third user's longest wait fell from 14.5 to 1.0 s on 2 cores, and from 6.0 s to none on 4. |
| Nodes were probed only while a batch waited for them. Their 1.4 s timeout therefore followed the election, separately on each host. | Stalled nodes were found at 4.2 s on one host and 5.8 s on the other. | Each tick reads the process state of one recently used node of each host (eb2900d) | They are found at 1.4 to 1.6 s, before the election ends. This helps only hosts that share a machine. |
| A new leader gave every running estimate the priority of a new sweep, for 2 CPU seconds each. | With the first two changes alone, 3 of 21 trials still took over 5 s, at a load average of 90. | Only an estimate without a run, or a new request, has priority (54ad9c7) | Not measured alone. |

## Result

Runs of 150 s alternated with release 0.2.0, on 32 cores with load averages of 45 to 90. Version 54ad9c7 also has other
changes to the scheduler, and ran with the trace.

| Version | Trials | Over 3 s | Over 5 s | Worst | Medians: crash, lost etcd member, pause |
|---|--:|--:|--:|--:|---|
| 70e37eb, three runs | 71 | 11 | 4 | 7.8 s | 0.22, 0.20, 1.97 s |
| 0.2.0, three runs between those | 70 | 5 | 2 | 5.9 s | 0.26, 0.37, 1.97 s |
| 54ad9c7, three runs | 84 | 1 | 1 | 5.7 s | 0.61, 0.26, 1.97 s |
| 0.2.0, two runs between those | 52 | 7 | 5 | 5.7 s | 0.16, 0.15, 1.96 s |

Release 0.2.0 missed the target as often as 70e37eb, so only the worst cases had regressed. The median after a crash rose
by 0.4 s, and the cause was not traced.

In the one slow trial, a run was committed at 1.8 s, and further ones at least every 1.2 s. Two estimates without a result
had their priority, and filled the only core until 5.7 s. That is the scheduling policy, so it stays. The measure also stays
as it was, although it includes such waits.
