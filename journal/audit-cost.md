# The cost of audits

## The problem

The first [design](final-results-audits.md) was not measured. With 1,000 simulated workers, 30 of 12,000 plans were committed after 90 s, while the hosts ran
22 cores of audits. On a virtual clock with 50 workers, audits took 45% of the cores. The target is 10%, and 2 host cores.

## The floor

A reference configuration has 61 batches of 1.64 s. Its plan must be repeated, which costs 3 to 5 batches and a tenth of a search, and so must one batch
of each worker that samples it. That is 7 to 9% of the whole, so there is room for about two batches and no third compilation.

## Changes

Each row's gain is counted or computed, since they were measured only together.

| Cause | Change | Gain |
|---|---|---|
| Any worker could get the batch audit, and had to compile | Workers form a ring by hash, and a sweep always uses the same successor. It keeps the plan's directory for 10 minutes instead of 30 s. | One compilation a configuration, 4% of the cluster |
| Windows of 1, 8 and 52 batches, each with its latest and a random batch | One window. Only one of a worker's windows at a time has a random batch. | 6 batches become 1.1, which is 8% |
| Trust spread one link in 22 s, the time of a search and a plan | Unverified workers audit each other at once, and keep the agreement. The ring connects nearly all, so one host's audit verifies them. | One round instead of several |
| A new leader knew no verified worker | Hosts keep the verifications of their workers | No second start |
| Each round of offers visited 32 windows, running ones too | It visits those that have changed | A new window waited 60 rounds among 2,000 |
| Every decoder model was uploaded and replicated | Portable ones are built again, in 0.5 s of a 4 s rebuild. The others are fetched after the audit, at most 32 at once. | 64 files a second on each host |

Remembering each family's auditor was the other way to avoid the third compilation. The ring needs no memory, so a new leader chooses alike, and its load is even.

The latest batch stays in every window, and the random one became rarer. The other way round is as cheap, with one latest batch for all windows of a worker.
But a fault that lasts within one configuration, such as a damaged decoder table, would then pass with the fraction of the batches before it.

One window for a whole configuration shows nothing for minutes. So a sweep closes one small window every second, within a fifth of a core. Before, a worker
that another user's failing sweep slowed down committed nothing in 75 of 100 s, and now in none.

## What failed

- Closing every worker's first window at once, to verify it early. With 16 batches on three workers, 11 were audited. Now only a worker that returns after a failover does so.
- Giving a waiting audit to any idle worker. 100 configurations then had 132 auditors, each of which compiles.
- Hosts took each small sweep's first batch even when busy. 40 such audits ran in turn on the hosts' one core, while the workers were idle.

## Results

`benchmarks.cluster.virtual_cluster`, as means from 60 s to 480 s, in one run each:

| Workers | A plan's CPU time | Audits' share of the workers | Hosts' cores |
|---|---|---|---|
| 200 | 4.9 s, or 3 batches | 8.0% | 0.6 |
| 100 | 8.7 s | 10.6% | 0.6 |

1,000 workers were not measured here. With three real workers of one core and three hosts on a fourth core, on a machine with load averages of 50 to 100, **both targets are missed**:

| Workload | Release 0.3, without audits | Now | Ratio | Target |
|---|---|---|---|---|
| Two reference configurations of 8 batches | 35.6 and 45.7 s | 64.4 and 65.7 s | 1.4 to 1.8 | 1.15 |
| 40 users' small sweeps | 18.8 to 20.3 s, three runs | 73.5 s | 3.7 | 1.5 |

In the first, each worker samples both configurations, so 6 of 16 batches must be repeated, and the last audit starts after the last batch.
The second is nearly all planning, which the audit must repeat. That took 48 core-seconds in 0.3 and takes 116 with today's planner, so four cores
need 58 s. With an earlier planner of 78 core-seconds the workload took 58 and 69 s. Only a cheaper search, or trusting a worker's search, would reach the target.

One further run of the small sweeps took 171 s. Each urgent compilation has its own scheduling group, and the workers' main processes shared theirs with other
busy programs, so they were silent for 6 s and lost their sessions. The runs above started in a session of their own, or had no such neighbors.

## Open

A window that lasts a whole configuration holds about 100 s of the cluster's work. The first minutes therefore commit little, and a lost host takes its share along.
[held-shots.md](held-shots.md) bounds that.
