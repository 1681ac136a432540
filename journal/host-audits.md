# Audits of hosts

**Problem.** Only workers were audited, so one miscounting host of three committed wrong counts.

**Choice.** A host's own results use the workers' windows, under an ID that names its data directory, the host and its agent process. The leader tells each
host whether another machine is connected. Without one the host commits directly, so a cluster on one machine does no further work.

| Question | Chosen | Rejected |
|---|---|---|
| What is another machine? | Another data directory, or a worker with another hostname | Any other host: those of `cluster up` share their nodes, so their agreement shows nothing. |
| No machine can repeat a window | It is released, 5 s after an election or a lost host at the earliest. | Repeating it on the same machine, as for workers: it doubles the cost of plans and finds no lasting fault. Waiting: a job must finish with a minority down. |
| Two hosts differ, and no third machine is there | The window waits for 10 minutes, with a `reason`. | Choosing either, which is wrong half of the time. |
| The only host differs from one worker, or from unverified ones | The host's result counts, with a `reason`. | Waiting or disputing: any faulty worker could then stop every job. Letting unverified workers outvote it was tried, and eight workers with one fault then failed configurations. This is an open bug if the host is the faulty one. |
| Only a plug-in's counts differ | A third machine votes, and the loser's window is discarded. | Ending the vote at once, as before: a faulty auditor discarded every right window. Exclusion: the plug-in may be random. |
| How long does an exclusion last? | Until the agent restarts, like a worker's. | By host name, for good: a repaired host would need a new command to return. |
| Batches that span machines | Audited like others, which checks their decoding. | Skipping them: the leader does not know which do. A faulty remote QPU node can therefore be blamed on the wrong host. |

Searches are shared only once two machines agree on them. Otherwise a faulty host's search would reach the tie-breaker, and outvote the correct auditor.
