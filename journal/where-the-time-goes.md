# Where the main job's time goes

## The question for real machines

On 32 cores a fifth of the reference sweep keeps every core busy, so that run shows only the cost of a shot. It cannot show what
happens when a sweep has more cores than configurations: how long the searches, the audits and the last batches leave machines idle,
and how much work is done twice. The smallest cluster that shows it has about as many workers as the sweep has families and audits
of them, so the run uses 125 workers of 8 cores, on which the shots alone need about a minute.

## First table, at 50642a06

The whole reference sweep, 300 configurations of 1,000,000 shots, on a new cluster: 3 hosts with `--cores 0`, and 125 workers of 8 AMD EPYC
vCPUs. The job has its full size. The cluster has an eighth of the target's 1,000 workers: 2,048 cores is the most that can be borrowed,
and costs 34 core-hours a minute. It is one run, which cost 112 core-hours with the machines' start. `benchmarks.cluster.time_table` prints
these figures from the workers' CPU counters and lease traces.

**It took 111.4 s**, or 9,700 configurations an hour. The first commit came after 17.1 s.

| Limit | Seconds on 1,000 cores | How it is counted |
|---|--:|---|
| Today's kernels, with no wait and nothing done twice | 54 | 3e8 shots x (125 us decoder + 23 QPUs + about 25 links, if 10 members always share a timeline), plus 2,500 CPU s for 30 searches and 300 plans |
| The hardware's floor | 12 | 3e8 x (28 / 10 timeline + 5 frames + 1.5 readout + 29 matcher) us, from the operation counts of earlier work. The matcher's is the mean over fidelities. These are estimates. |

So the run is 2.1 times the first limit, and 9 times the second.

| Phase | Leases | First start, s | Machines finished: 50 / 90 / 100%, s | One lease: median / slowest 1%, s | CPU s |
|---|--:|--:|--:|--:|--:|
| Searches | 30 | 0.1 | 13.3 / 16.8 / 20.8 | 13.3 / 20.2 | 703 |
| Their audits | 21 | 0.1 | 12.0 / 16.8 / 20.1 | 11.8 / 19.4 | 494 |
| Plans of the other members | 277 | 4.2 | 17.4 / 21.2 / 24.9 | 8.5 / 14.6 | 1,810 |
| Their audits | 314 | 4.3 | 19.0 / 24.4 / 27.0 | 8.3 / 13.3 | 1,907 |
| Rebuilds on further machines | 1,619 | 9.0 | 82.1 / 94.5 / 101.1 | 4.8 / 11.7 | 5,053 |
| Sampling | 3,745 | 9.0 | 90.1 / 96.6 / 104.5 | 6.6 / 24.7 | 57,704 |
| Its audits | 924 | 44.9 | 98.8 / 106.4 / 111.3 | 4.3 / 19.5 | 6,326 |
| Everything | | | 98.4 / 106.2 / 111.3 | | 74,000 |

Single requests during the run: `cluster status` 19 ms at the median and 92 ms for the slowest 1%; `/metrics` 16 and 57 ms. None failed.

| Share of all cores | Up to the 90% (0 to 106 s) | 0 to 20 s | 30 to 80 s | 90 to 110 s |
|---|--:|--:|--:|--:|
| Computing shots | 60.1% | 4% | 92% | 21% |
| Compiling | 9.7% | 25% | 4% | 2% |
| The worker's own process, which also sends (0.04 MB/s a machine) | 0.9% | 0.6% | 1.2% | 0.4% |
| Waiting for the disk (19 MB/s a machine is written in the background) | 0.0% | 0 | 0 | 0 |
| Stolen by the hypervisor | 1.1% | 1% | 1% | 1% |
| Idle beside a serial compilation | 8.4% | 35% | 0.5% | 3% |
| Idle beside too few batches | 2.4% | 0.4% | 0.6% | 7% |
| Idle without a lease: waiting for searches at first, and for the last machines at the end | 16.4% | 34% | 0 | 66% |

Of the 57,400 CPU seconds of batches that counted, decoders took 37,457, links 13,098 and QPUs 6,886. A decoder took 205, 150, 112, 82 and 56 us a shot
at fidelity 0.95 to 0.99. A timeline served 5.0 members on average instead of 10, and 1.8 in audits. The leader's agent used 0.38 cores.

**Why the last ones were last.** Not speed: machines took 0.75 to 1.48 times the median's CPU time, and the last one 1.14 times. There was no fault.
It had more work, and others waited for it. Windows close only when their configuration has no batch left, so nearly all audits come at the end: under 1% of
the shots were committed after 60 s, and 39% after 90 s. The last machine got eight audit leases between 88 and 92 s, 155 CPU seconds in all, and ran them until
111 s while two thirds of the cluster had no lease. Other machines rebuilt a single configuration for 7 s, to run its batches without sharing a timeline.

**What follows.**

1. With a backlog, the machines are busy, and two thirds of their time is the matcher. Give them less to do.
2. The first 25 s are two serial compilations in a row. Shorten them, which also makes the 9,000 CPU seconds of repeated compilations cheaper.
3. The last 25 s are a tail. Audit earlier, audit a family on one timeline, and spread the last audits and batches.

## What stands in the way of a faster matcher

The first guess was the shared cache: a machine decodes ten configurations at once, and each has 10 to 90 MB of tables. If so, decoding one configuration at a time on all
cores would gain. `benchmarks.decoding.table_sharing` measured it on an idle Zen 3 with 32 vCPUs, six times, on the X memory at fidelity 0.95 and 52 QPUs:

| Decoders | us a shot |
|---|---|
| One | 129 to 139 |
| 32, reading one file | 173 to 192 |
| 32, each reading its own copy | 183 to 204 |

**The guess was wrong.** Perfect sharing would gain 3 to 7%, and nothing on a Xeon with 300 MB of cache. The factor of 1.35 under load is the second hardware thread of each core.
So the matcher is bound by its instructions, 140 cycles for each of 1,800 defects, and [no design that was tried](matcher-avx2.md) has fewer.

Links are not the way either. In the real run a member of a group of ten cost 29 us, of which 15 are its own errors. Perfect sharing would turn 44 us into 29, or 8% of a shot.

## Threads for idle machines

Only searches had threads, so a machine with four plan leases or one rebuild left its other cores idle. A worker now divides its cores among the configurations
that have a lease on it, up to four threads each. A full machine gives one, as before. On a busy Xeon, in one run, a first rebuild took 3.8 s instead of 6.1 and a second
one 2.0 s instead of 2.8, for the same CPU time within 6%.

## The question for the second run

The [scheduler's changes](one-sweep-on-many-workers.md) were measured only on a virtual clock, and the [matcher's](matcher-avx2.md#it-was-slow-with-avx-512) only on a Xeon.
Do they shorten the head, the tail and a shot on real machines? Only the same cluster gives a comparable table.

## Second table, at 08aef21a

The same job and the same numbers of machines, in one run of 120 core-hours. **The machines were not the same**: this time all were Zen 4, where the first had Zen 5's
instruction sets. QPU nodes, whose code had not changed, took 1.21 times as long. So the two tables are no alternating comparison.

**It took 122.2 s**, and the first commit came after 25.3 s. Dividing by 1.21 gives 101 s on the first machines, against 111; that is an extrapolation, and the
virtual clock had promised 0.78 times instead of 0.91. The limit for these kernels on these machines is 56 s: 3e8 x (109 + 28 + 42) us and 2,700 CPU s of plans. The run is 2.2 times that.

| Phase | Leases | First start, s | Machines finished: 50 / 90 / 100%, s | One lease: median / slowest 1%, s | CPU s |
|---|--:|--:|--:|--:|--:|
| Searches | 30 | 0.1 | 12.8 / 19.4 / 26.1 | 12.7 / 26.0 | 768 |
| Their audits | 21 | 0.2 | 13.7 / 23.7 / 37.5 | 13.5 / 34.8 | 563 |
| Plans of the other members | 291 | 4.6 | 16.8 / 28.1 / 39.3 | 8.5 / 15.7 | 2,303 |
| Their audits | 314 | 4.7 | 17.6 / 27.9 / 41.4 | 7.2 / 21.6 | 2,360 |
| Rebuilds on further machines | 2,049 | 11.3 | 88.5 / 100.5 / 104.0 | 5.3 / 12.7 | 6,650 |
| Sampling | 3,331 | 11.3 | 96.4 / 102.2 / 110.3 | 7.8 / 22.3 | 58,269 |
| Its audits | 849 | 13.0 | 103.1 / 111.7 / 122.0 | 4.6 / 20.4 | 9,786 |
| Everything | | | 103.1 / 111.5 / 122.0 | | 81,000 |

Up to the 90%, cores computed shots for 59.6% of the time and compiled for 12.2%. The worker's own process, which sends, took 1.2%, the hypervisor 3.2% and the disk nothing.
They idled for 6.6% beside a compilation, 3.3% beside too few batches, and 12.9% without a lease. `cluster status` took 26 ms at the median and 76 ms for the slowest 1%.

| What changed | First run | Second run |
|---|--:|--:|
| Decoders' time over QPUs' time, which cancels the processor | 5.4 | 3.9 |
| Members on a timeline, in first batches and in audits | 5.0 and 1.8 | 5.7 and 2.6 |
| A member of a group of ten, over QPUs' time | 1.27 | 1.51 |
| Cores without a lease in the first 10 s | 57% | 38% |
| Audited batches | 1,883 | 2,487 |
| From the last first result to the end | 7 s | 12 s |

The matcher's fix holds on AMD: 1.39 times, on this measure. Links became dearer on it. That may be the processor, whose 512-bit operations take two passes, or that day's
changes to the timeline; it was not separated.

**Why the last ones were last.** Again audits, and again work and not speed. The last 12 leases were all audits of 4 to 10 members, of 29 to 90 CPU seconds each. Ten batches need about
30, so the rest is probably a cold compilation: an idle machine is now preferred as the auditor, and it has none of the programs. Meanwhile 91% of the cores had no lease.

## What stands in the way

- **A shot.** The matcher is 57% of it, and is bound by its instructions. The hardware's floor of 12 s would need a matcher that nobody has found.
- **The head, 25 s.** A search and then a plan, each about half serial. Cores idle for 55% of the first 20 s. Only a planner that uses a memory's period would shorten it much.
- **The tail, 25 s.** The audit of a window cannot start before the window ends. Next: split a last audit by members among the machines that hold their programs.
- **Repeated work, 24% of the CPU time.** Audits take 16%, since a worker runs only about 15 batches of a configuration here, and rebuilds take 8%. With a backlog, one
  worker runs all 61, and the simulated audits take 6 to 9%.

## The questions after 0.5.0

The fixes since 0.5.0 (admission by bytes, balanced loads, audits of hosts) were never timed, and 32 cores cannot show a head, a tail or a backlog's open work.

1. Before any change: where does the time of one sweep on 1,000 cores go now? That needs the same 125 workers of 8 cores.
2. After the changes: how do they compare with 0.5.0, in turn on one such cluster?
3. How many configurations does a backlog of 48 sweeps finish on 40 workers of 4 cores? That is the smallest cluster with a machine for each user.

The third has [its own entry](real-backlog.md).

## Third table: before any change, at 1d26fab6

One run on 125 workers of 8 Zen 4 vCPUs took **107.1 s**, against a limit of 53 s. So the fixes since 0.5.0 had not changed the picture. A timeline cost 195 us and 17.5 for each member.

| Phase | Machines finished: 50 / 90 / 100%, s | CPU s |
|---|--:|--:|
| Searches, and their audits | 12.2 / 18.4 / 23.0, and 11.4 / 16.1 / 18.6 | 676, 455 |
| Plans of the other members, and their audits | 15.8 / 23.9 / 27.1, and 17.4 / 25.1 / 31.4 | 2,059, 2,161 |
| Rebuilds | 84.0 / 91.5 / 95.4 | 5,293 |
| Sampling, and its audits | 89.4 / 93.5 / 97.7, and 97.2 / 102.1 / 106.9 | 55,418, 8,507 |

Up to the 90%, cores computed shots for 61% of the time, compiled for 12% and idled for 21%. The last 9 s were audits with cold programs, of 14 to 20 s each.

## Fourth table: 0.5.0 and ef80f2c1 in turn

Six runs alternated on one pool of 125 workers of 8 Zen 4 vCPUs, each with new hosts' directories and empty caches. The changes are [the timeline kernel](timeline-kernel.md),
[a shot's overheads](shot-overheads.md), [compilations](family-compilation.md) and [the last audits](last-audits.md), whose entries have each one's own gain.

| | 0.5.0 | ef80f2c1 |
|---|---|---|
| Time, s | 99.9, 100.5, 106.5 | **84.6, 88.4, 80.6** |
| First commit, s | 18.5, 19.0, 18.4 | 16.3, 16.8, 17.0 |
| Machines finished in the median run: 50 / 90 / 100%, s | 88.5 / 93.0 / 100.3 | 76.6 / 80.4 / 84.5 |
| A shot in a group of ten: links + QPUs + decoder, us | 34 + 25 + 101 | 28 + 23.5 + 95 |
| The limit: 3e8 such shots and one plan of each configuration, on 1,000 cores | 50.5 s | 46 s |
| Time over the limit, in the median | 2.0 | **1.8**; the target is 1.5 |
| Audited batches | 2,154, 2,313, 2,267 | 1,795, 1,734, 1,660 |

The gain is 1.19 times, or 12,800 configurations an hour. Each version's three runs gave equal errors in all 300 configurations. `check_digests` computed 18 batches of 9 configurations again on a Xeon, and all were equal.

The rest of this section is the slowest new run.

| Phase | Leases | First start, s | Machines finished: 50 / 90 / 100%, s | One lease: median / slowest 1%, s | CPU s |
|---|--:|--:|--:|--:|--:|
| Searches | 29 | 0.1 | 9.9 / 15.9 / 19.6 | 9.8 / 18.9 | 508 |
| Their audits | 30 | 0.0 | 9.4 / 14.5 / 28.1 | 9.3 / 24.8 | 518 |
| Plans of the other members | 271 | 2.6 | 12.2 / 15.9 / 24.5 | 6.1 / 9.9 | 1,432 |
| Their audits | 297 | 2.7 | 12.7 / 17.2 / 37.3 | 4.7 / 13.7 | 1,603 |
| Rebuilds on further machines | 1,808 | 9.9 | 63.8 / 75.2 / 76.6 | 3.4 / 8.7 | 3,847 |
| Sampling | 3,069 | 10.0 | 71.9 / 75.2 / 77.8 | 6.5 / 19.0 | 47,446 |
| Its audits | 701 | 11.4 | 76.6 / 79.8 / 88.2 | 1.8 / 11.8 | 5,136 |
| Everything | | | 76.7 / 79.8 / 88.2 | | 60,500 |

Up to the 90%, cores computed shots for 65.3% of the time and compiled for 10.2%. The worker's own process, which sends 0.04 MB/s, took 0.7%, the hypervisor 3.4% and waits for the disk nothing.
They idled for 6.6% beside a compilation, 3.3% beside too few batches, and 9.5% without a lease. `cluster status` took 29 ms at the median and 92 ms for the slowest 1%.

**Why the last ones were last.** More work, again audits. Three machines each got several audit leases between 71 and 74 s, and ran them until 83 to 86 s. Two audits of one member followed, for 1.4 s.

## What stands in the way now

Of that run's 88 s, 42 are above the limit. In seconds of the whole cluster:

| Seconds | Cause | Why it stays |
|--:|---|---|
| 9 | Idle cores in the first 20 s | 30 searches can use 240 cores at most, and take 10 s. Their CPU time fell by only a sixth. |
| 13 | Idle cores in the last 18 s | Families end between 51 and 78 s, since each has whole machines and `state` plans cost up to twice as much. A window's audit starts only after it. |
| 7 | Audits of batches and plans | Each machine's last batch of a configuration must be repeated, and a machine runs only about 15. |
| 4 | Rebuilds | Workers have no open port, so programs cannot move between them. |
| 3 | Timelines with fewer than ten members | A third of the families choose another plan at some fidelity. |
| 6 | The hypervisor, the workers' own processes and small gaps | |

1.5 times the limit is 69 s, and the CPU time alone is 60.5. That leaves under 9 s for a head and a tail that now take 22.

## On 32 cores

`throughput.sweeps fifth` alternated 0.5.0 and e545d73c on an idle EPYC with AVX2: 417.0, 362.6 and 341.7 s against 343.5, 313.1 and 308.8 s. The pairs' gains are 1.21, 1.16 and 1.11,
and the machine's drift favours the later run of each. 0.5.0 had been 1.26 times as fast as 0.4.0.

The matcher is now 63% of a shot. 25 times sinter's speed needs 219 s, or 107 us a shot, and the matcher alone takes 96.

`throughput.sweeps probabilities --distance 23 --qpu-count 29` alternated 0.4.0 and 4006cd48: 76.6, 70.8 and 67.6 s against 67.4, 62.4 and 58.9 s. Its links are still a quarter slower than 0.4.0's.
