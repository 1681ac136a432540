# Preemption for first results

The figures up to the last section are from a development version without audits. Its `busy_worker` benchmark is now `busy_workers`, and its
`simulated_load` is in commit 07e0bb3.

## Problem

On full workers of 2 cores, a planned reference configuration's first result took 37 s at the median, and a new one's 63 s
([real machines](real-machines.md#first-results-on-machines-of-2-cores)). Their own work is 5 and 13 s of such a machine.
A log of every lease's start and end showed five causes.

| Cause | Change |
|---|---|
| An urgent lease started at once, but then shared the cores with every other lease. | It preempts them. |
| Urgent leases went to the machine with the least load, which a compilation hardly raises, so they collected there. | They go to the machine with the fewest urgent leases, of 16. |
| An unmeasured decoder left an eighth of the decoder nodes free, rounded up: one of two. | Only plug-ins and extras do that. |
| Beyond a third of the slots, a compilation lost its priority after 1 CPU second, for good. Such plans took 70 to 90 s beside others of 20. | It keeps the priority while it preempts. |
| A group was admitted with the memory of one batch. Three groups then exceeded the limit for first batches, even for tiny ones. | A group counts whole, and first batches have memory of their own. |

## How to preempt without privileges

| Option | Verdict |
|---|---|
| Niceness | An unprivileged process cannot lower it again, and one node runs both kinds of batch. It has no effect between autogroups, and autogroups have none inside a cgroup. |
| All nodes at niceness 19 | Any other program would starve the cluster, and a first batch would still wait for background compilations. |
| Defer steps while `/proc/loadavg` shows no idle core | It counts the whole computer, of which a Slurm worker has a part. |
| Revoke the other leases | A group loses up to 40 CPU seconds, several times a minute. |
| **Claims in shared memory** (`nodes/core_arbiter.py`) | Built. The others were rejected on these grounds without being built. |

Priority work claims as many cores as it has runnable threads. Link and decoder nodes take turns of 100 ms on the rest, and the
executor stops and continues background subprocesses on the same terms. So a search that uses 1.3 of its 2 threads leaves 0.7
cores to the backlog. Without a claim, a step costs one comparison. Claims expire after 1 s, and every process gets a turn
within 3 s, so nothing looks stalled. Each host of a machine arbitrates its own share of the cores.

Strict priority lets a user who keeps submitting take everything. Each user therefore has a leaky bucket that drains at the rate
of a fair share. A first version charged it only as time was reported, and twelve concurrent leases overdrew it. A lease now
reserves its allowance, and gets at most half of what is free, so that a later small job still has some.

The bucket first counted only time with priority. In simulation, one of four users who submitted twice a second then had 64% of
the CPU time, against 50% at 70e37eb. Counting all urgent time gives 52%. That is still twice a share, because new sweeps start out
of turn whatever their user has had.

## Each change's gain

`python -m benchmarks.traffic.simulated_load` models the traffic on 16 workers. These rows are from a draft of it with other random
draws, over six seeds. The first row is close to the real machines' 2.9, 37 and 63 s, which the costs were not fitted to.

| Median and p99, in seconds | Small | Planned | New | CPU seconds of 39 users |
|---|--:|--:|--:|---|
| Neither | 3.2, 14.6 | 33, 86 | 72, 153 | 230 to 398 |
| Placement alone | 2.8, 5.4 | 28, 92 | 54, 139 | 261 to 370 |
| Preemption alone | 1.1, 5.9 | 7.4, 33 | 21, 118 | 277 to 451 |
| Both | 1.0, 1.5 | 5.5, 6.9 | 16, 19 | 289 to 380 |

The busiest user had 387 to 538 CPU seconds instead of 345 to 424. That user's new jobs alone ask for more than a share, so the
budget can run out: one reference job then waited 97 s. With the benchmark's final draws, p99 was 65 s, so the bucket was doubled to
10 s of the cluster. Ten seeds, six of them the same, then gave 18 s, and 84 s at worst. That is the price of keeping the others' shares.

`python -m benchmarks.throughput.busy_worker --topology grid` has one real worker pinned to 2 cores of a busy Xeon, with three users'
sweeps. With preemption alone, in one run each, a small job went from 2.3 and 1.8 s to 1.5 and 2.0, a planned one from 12.0 to 7.3, and a
new one from 42 and 54 to 27 and 24.

## Real machines

`traffic.load --topology grid` on 3 hosts and 16 workers of 2 cores, with the leader killed. Planning also became faster between the rows.

| Median and p99, in seconds | Small | Planned | New |
|---|--:|--:|--:|
| 491c120 | 2.9, 6.4 | 37, 74 | 63, 147 |
| 18ae90c: all changes but the one for memory | 1.5, 6.1 | 5.7, 10.0 | 12.1, 21.8 |

At 18ae90c, 15 of the 16 slowest first results had their programs ready, and then waited 1 to 6 s for a lease. Each of the seven that were
inspected was beside three groups. That is how the last cause was found.

## One large machine

The first run of `traffic.load --phases leader --seconds 100` on 32 cores collapsed. Other programs had almost half of the cores, and
long first compilations filled the rest. Each has its own autogroup, while a host's nodes share one, so even a first batch of 0.2 CPU
seconds took 2 to 3 s. Keeping every compilation's priority had caused that. Compilations beyond 2 CPU seconds now run by deadline,
with searches 20 s behind, and start only on two thirds of the cores. Urgent ones are also spread over a machine's hosts.

| Guests' median and p99, in seconds; one run each on a Xeon | Small | Planned | New |
|---|--:|--:|--:|
| 32 cores, busy machine, 35a17d0 | 9.3, 51 | 23, 65 | 42, 69 |
| 32 cores, nearly idle machine, 0a1a4e2 | 1.9, 5.2 | 3.3, 6.7 | 10.0, 15.7 |
| 8 cores and a quarter of the traffic, busy machine, bc6e51c | 2.7, 4.9 | 17, 48 | 36, 65 |
| The same, less busy, 0a1a4e2 | 1.9, 3.8 | 5.4, 5.6 | 17.0, 17.6 |

The rows differ in load and in the planner, so they do not isolate the change. The 8-core rows have only 3 planned and 5 new jobs.

**Small jobs miss the target of 3 s.** Their compilation alone takes 1.1 to 1.9 CPU seconds there. The late ones came in three bursts:
when the backlog's first batches ran together, in the 8 s after the leader's death, and in a stall of 3 s whose cause was not found.
The program cache grew to 22 GiB in that run, so writeback is a suspect. The machine was also 9% idle. Subprocesses exchange turns
only every 40 ms, which may explain a part of that.

## With audits

The arbiter was carried over with two changes. A batch's priority ends after a time that its tasks carry, so no further message to the nodes is needed.
The audits of a first plan and a first batch have priority too, from the same user's budget. Its least capacity went from 60 to 120 CPU seconds,
because a reference plan's audit got 15 s of priority and needed 16 to 20.

| `busy_workers`, one run each, before that last change; median and largest wait in seconds | Small | Planned | New |
|---|--:|--:|--:|
| 16 workers on 32 vCPUs of an AMD EPYC | | 28, 42 (4 jobs) | |
| 3 workers and the hosts on 6 vCPUs, beside a load of 70 | 4.1, 6.3 (16 jobs) | 23, 42 (3 jobs) | 52 (1 job) |
| Target | 3 | 15 | 25 |

The first run reached its timeout before it printed the other columns. **Every measured figure misses its target**, and no run without preemption was made beside them.

In the second run's trace, an urgent lease took 1 to 2.6 times its CPU time, so most of each wait was the job's own work on that slow machine: 2 to 3 CPU seconds
to compile a small job, 16 for a reference plan, and 5 to 6 for one of its batches. The batch's audit then comes after the batch. A host takes a sweep's first one,
in one process, and must first rebuild the programs unless it audited the plan. Starting that audit together with the batch is the next step.
