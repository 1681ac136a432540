# Workers on real machines

## Problem

Workers, shared timelines and the new scheduler had run on one machine and in simulation. Each run below used virtual
machines with AMD EPYC (Zen 5) vCPUs and 4 GiB a core. Their speed varies: one search took 5.0 to 10.5 s on 16 of them
at once. A one-core machine loses 5 to 9% of its time to steal, its network tunnel and monitoring. All figures are
single runs. [Scaling](measurements-0.3.md#scaling) has the final ones.

*Efficiency* is the CPU time of committed batches, divided by the workers' core time. Shots a second mislead in short
runs, because a shot at fidelity 0.95 costs several times one at 0.99, and a family starts with 0.95. Efficiency has the
opposite fault: it does not see a timeline that was computed twice. So both are given.

## What the first runs found

Each had 48 reference sweeps of 40 users, on one-core workers.

| Symptom | Cause | Fix |
|---|---|---|
| The leader stopped answering after 3 minutes, and its memory grew | Two users revoked each other's newest lease for ever, on a worker with memory for two batches | f7b8e50 |
| Links cost 58 to 68 us a shot, as if alone | A group was limited to a quarter of the memory, which held one batch of 770 MB | Members take their memory in turn (e201d58): 17 us |
| Efficiency 2% on 100 workers | Every successful prepare lease was reported as failed | 28a2e77 |
| Efficiency 59% on 100 workers after 4 minutes | Machines kept compiling other users' families | Below |
| Workers that lived 2 minutes reached about 35% | They compiled ten configurations before their first batch | Below |

The spinning agent lost its leadership, and no client request failed. But nothing restarted it: the watchdog only
notices an agent that has exited.

## Machines that trade families

A user who lagged by 60 CPU seconds got a further machine. A family's compilations cost that much, and one lease of ten
batches is charged 30 s in advance, so somebody always lagged.

The simulation did not show this. It gave a lease of ten batches 40 times a compilation's share of a core, where Linux
gives each about half. With that corrected, it agreed with the machines. Rates below are the committed batches' CPU time
if each ran alone, for each core second, so sharing takes them above 1.

| 100 one-core workers, simulated | 120 to 300 s | to 600 s | to 900 s | Plans | Users' CPU seconds |
|---|--:|--:|--:|--:|---|
| A lag of 60 s | 0.98 | 0.99 | 1.09 | 3,437 | 2,193 to 2,227 |
| 300 s for everyone | 1.14 | 1.15 | 1.27 | 1,636 | 2,090 to 2,315 |
| Five times the cost of the user's family (kept) | 1.13 | 1.19 | 1.26 | 1,613 | 2,109 to 2,323 |
| The same, with a user's share of machines rounded down | 1.22 | 1.14 | 1.29 | 1,628 | 2,107 to 2,319 |

The kept rule leaves cheap configurations their short lag. Its price is that shares are 10% apart instead of 2%. On real
machines, efficiency after 4 minutes went from 59% to 79%, and the rate from 3,207 to 5,063 shots a second a core.
That run also had a faster decoder, and let a worker run its first batch after its first compilation.

A wrong guess was that page faults make a compilation slow, as a quarter of its 5 to 9 s was system time. Four machines
each tried glibc's defaults, no `mmap` and no trimming, huge pages, and both. Faults fell from 131,000 to 4,000, and
system time stayed between 1 and 3 s.

## Short-lived workers

A group of n spends 1/n of the links' time. When its machine leaves, n compilations and half of n batches are lost. The
leader now estimates the workers' lifetime from recent departures, and grows a group only while that sum falls. At 2
minutes and one core the result is two members.

| 16 one-core workers living 2 minutes, simulated, 420 to 900 s | One user | 40 users |
|---|--:|--:|
| Whole families | 0.76 | 0.82 |
| Group size from the lifetime | 0.90 | 0.80 |
| Also a lag of 240 s (dropped) | 0.95 | 0.82 |
| Instead, a short-lived worker never turns to another user (kept) | 0.93 | 0.93 |
| A stable pool | 1.24 | 1.10 |

These rows are from before the simulation was corrected. With more users than machines, a user without a machine needed
no lag at all, so the longer lag did nothing. New workers arrive often enough to serve those users, though less evenly:
272 to 459 CPU seconds each after 900 s. Limiting a group by memory was also built, and removed when e201d58 made it needless.

Real efficiency went from about 35% to 72%, which is 81% of a stable pool's. Links cost 34 us a shot instead of 16,
which leaves 76% for equal work, so the target of 80% is missed. A start of 8 s, two compilations and the lost batches
account for the gap. Compilations have become cheaper since, and the run was not repeated.

## The reference sweep on 256 cores

At 487bcbf it took 269 s. Its shots alone were 228 s of all cores, or 1.71 times faster than e535cc0, so the target of
1.7 would have needed a start and an end without any cost. Links fell from 101 to 20 us a shot, but decoding only from
148 to 140.

| Seconds | Of a worker's 8 cores: nodes | Compilation | Idle |
|---|--:|--:|--:|
| 0 to 10 | 0.0 | 2.6 | 5.3 |
| 10 to 20 | 1.6 | 5.2 | 1.1 |
| 30 to 180 | 7.8 | 0.0 | 0.0 |
| 250 to 260 | 4.0 | 0.3 | 3.6 |
| 260 to 270 | 1.0 | 0.1 | 6.8 |

At the start every family waits for its search. At the end a few machines hold about 15 s of leased batches, and another
machine would need nearly as long to compile and run them.

| Attempt, on eight simulated sweeps of 24 and 32 machines | Mean seconds |
|---|--:|
| Unchanged | 265.3 |
| An idle machine joins several families at once | 267.4 |
| It joins families with 40% as much work left | 265.1 |
| The straggler rule expects a group to use more cores | 265.1 |
| At most two group leases on a machine | 266.0 |
| It copies a further member if that saves half of its cost, instead of twice; with the previous row | 262.9 |
| The same at 0.3 of the cost, alone | 264.0 |

Only the factor of a half was kept, and its 1% is below the difference between real runs. At 491c120 the sweep took 267 s. Not tried: moving machines to
the longest family well before the end.

## 1,000 machines

One run, at d39762a. No host had logged a failed lease after 200 s, the number of workers was constant, and the leader stayed the same.

| Seconds after the workers' start | Shots a second a core | Efficiency | Compilation | Leader, cores |
|---|--:|--:|--:|--:|
| 90 to 140 | 2,935 | 71% | | 0.79 |
| 200 to 260 | 3,320 | 75% | 18% | 0.81 |
| 260 to 320 | 3,639 | 80% | 13% | 0.69 |
| 320 to 425 | 3,913 | 84% | | 0.68 |

The rate was still rising at the end. Workers were idle for 0.1% of the time, so the control plane never starved them.
After 335 s they had planned 11,800 configurations, where one family each would be 9,960. A shot cost 214 us against 184
on 16 workers. The likely cause is the mix: 16 workers had about 40 of the 1,440 families, and 996 had most of them. That was not checked.

Reads missed their target by far. The client sent most of them to one follower, which ran at 0.93 cores. A third of its
profile was requests: about three a second asked for the results of 300 configurations, and each running one was encoded
again, after decoding its plan from disk. 12,000 running configurations probably exceed the agent's 96 MiB of caches.
Encoding a plan's part of a result only once is the next thing to try.

After the power loss, the lost leases were pending within 8 s, and 99 full machines then had the work of 996. A probe of
one configuration had run on many machines for 20 s. Its lost batches were committed 35 to 65 s after the loss, when its
user's turn came. Running lost batches first would meet the target of 10 s only for a tenth of them, and was not built.

## First results on machines of 2 cores

| Median and p99, in seconds | Small job | Planned reference configuration | New one |
|---|--:|--:|--:|
| At ce58353, with the fix of 28a2e77 | 3.1, 13.5 | 36, 116 | 60, 139 |
| At 491c120: a first batch has its own share of the nodes and more memory, and compiling is cheaper | 2.9, 6.4 | 37, 74 | 63, 147 |

The medians did not move. Version 0.2 had a median of 41 s on such machines, with other traffic; the two were not run
alternately. One core alone needs about 15 s from a worker's start to a planned configuration's first commit, so most of
the wait is probably sharing 2 cores with other leases. Strict priority for a first compilation and batch was not built.

## Four false violations

The second of those runs ended with four `wrong_digest` violations in 6,729 answers. The checker looks for the set of
batches behind a digest, nearest to a prefix first, and gives up after 2,000,000 candidates. These four cancelled
configurations had joined a timeline late: two had batches 27 to 40, one 27 to 39, and one 12 to 29.

For all 491 configurations with shots, the listed batches combine to the reported digest. The four were also computed
again without a cluster, and are equal. The checker is unchanged. It should first try the batches that the cluster listed.

## Power losses

At 491c120, `python -m faults observe` ran against five hosts of 4 cores and three workers of 2: 549 sweeps, 19,106
replies and no violation. One, two and three hosts lost power and their unsynced writes, and all five did twice. The workers
lost power twice and were paused for 12 s, and two hosts were cut off from the others.
