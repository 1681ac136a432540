# Held shots and the cost of audits on a backlog

## The problem

On 40 real workers of 4 cores, hosts held 2.5 to 5 minutes of the cluster's work. Audits of batches took 8.4 to 10.6% of the CPU time, of which 4.7 points were audits
of one member, for progress. Audits of plans took another 6%. The target is 1.5 minutes, at no higher cost.

## The least that a window needs

A machine that miscounts from some moment on must commit nothing wrong, even if only one configuration is affected, as by a damaged decoder table. So after a window's
last batch, the machine must compute a whole batch of that configuration on which another machine agrees. That is one batch for each window and member, and the members share its timeline.

A reference family takes 307 s on 4 cores. With n equal windows, its audits take n / 61 of that, and it holds 154 / n s on average, plus the 10 to 20 s of an audit.
So 1.5 minutes need two or three windows, or 3.3 to 4.9%. Random batches add about 0.7%, and the plans 3 to 4%. Each further family that a machine interleaves holds as much again.

| Cheaper proof | Why it was not built |
|---|---|
| One member's batch for the whole family | A fault of one configuration would pass. |
| The first eighth of the latest batch | A fault in 1 of 10,000 shots would show with a probability of 18% instead of 81%. |
| Rebuilding a plan from the worker's search, instead of searching again | A wrong search gives a valid plan, so the same seed would give other results. |

Plans are therefore still repeated whole, and a sweep that is nearly all planning still takes twice the CPU time.

## The rule

While open windows hold over 70 s of the cluster's work, the leader closes the window whose smaller part is largest: its size, or the batches that it could still get.
Its family's windows close with it. No window closes this way below 16 batches, which bounds the cost at 1 / 16.

The other options were only computed:

| Option | Fault |
|---|---|
| An age of 120 s | Its cost grows with the families that a machine interleaves: 8% with two, and 17% with four. It also adds a small last window. |
| A limit for each machine | Machines that start together reach it together, so the cluster holds twice its mean. |
| Closing the largest window | That is often one that would end a few seconds later anyway. |

Progress audits had a fifth of a core for each sweep, which is 5% of this cluster with 40 sweeps. All sweeps now share that fifth, since the new rule closes a window of each about every 100 s.

## Results

`benchmarks.cluster.virtual_backlog` for 1,030 s, in one run each. Each row adds to the previous ones.

| Change | Audits of batches, % of the cores | Programs rebuilt for audits | Held, minutes |
|---|--:|--:|--:|
| Before | 9.2 | 344 | 2.2 to 2.5 |
| The limit of 70 s, and one budget for progress | 6.5 | 349 | 2.1 to 2.4 |
| A machine runs one large family at a time, and a plan's auditor gets its batches | 4.7 | 267 | 0.9 to 1.6 |
| The same with late users, and other changes of placement | 5.0 | 373 | 0.8 to 1.5 |
| Each auditor of a family's plans takes only those members, and such audits pass plans | 4.7 | 114 | 1.0 to 1.5 |

The second row shows the floor of 16 batches: with four or five open families on a machine, the limit cannot be met. About 90 of each row's rebuilds are the hosts' checks.
Audits of plans took 3.6% in the last three rows.

Real workers ran the third row. After 206 and 412 s they held 105 and 85 million shots, which is 81 and 65 s, and audits of batches took 6.8% in between.
Their traces showed the cause of the last row: in 28 of 89 audits of a whole family, the auditor rebuilt members. A family's plans had often gone to two machines,
and the one that had the first member took all ten.

## What stands in the way

Audits still take 8.3% of the virtual cluster: 3.6 points for plans, 3.8 for latest batches and 0.9 for single ones. One window for each family would save 2.3 points, and hold 2.8 minutes.
Only cheaper plans reduce the first part. Hosts that share a machine, as those of `cluster up` do beside workers, still have a window each.
