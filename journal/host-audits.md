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

## Cost

Three data directories with one core each, on four cores of a heavily loaded machine. One cluster ran with and without audits in turn. The circuits are distance-7 surface codes on 4 QPUs.

| Sweep | Without audits, s | With audits, s |
|---|---|---|
| 3 configurations of 61 batches of 131,072 shots | 23.5, 23.9, 22.6 | 24.5, 21.8, 25.2 |
| 12 configurations of 20,000 shots, each with its own search | 20.2, 20.6, 19.9 | 35.8, 38.2, 40.5 |

Every plan is repeated, so a sweep that is nearly all planning takes about twice as long, as it does on workers. The reference sweep was not timed.
