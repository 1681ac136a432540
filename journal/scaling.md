# Scaling to 128 hosts

## Problem

The control plane had run on one machine and on five. The targets at 128 hosts of 8 cores are 85% of one
host's throughput per core, a leader under half a core, and recovery within 30 s from losing a tenth of the
hosts. [The measurements of 0.1](measurements-0.1.md) have the results. Figures here are single runs.

## Idle machines copied the same configuration

Found in simulation, before any machine started. A sweep's cost is unknown at first, so 38 of 128 hosts
took eight configurations each. The other 90 then all rebuilt the first configuration that had batches
left, for about one batch each. Simulated: 300 configurations of 62 batches of 11 s, with 5 s a
compilation; the ideal is 201 s.

| Policy | Compilations | Time |
|---|---|---|
| Copy the first configuration with enough batches | 8,217 | 255 s |
| Copy the one that would finish last | 1,638 | 222 s |
| Also: a machine takes about its proportion of a sweep | 785 | 221 s |

## Joining

Changes of membership take a lock, and outlive their caller's timeout. Every retry queued one more, with a
round of confirmation. By arithmetic, 120 hosts retry faster than the leader confirms. Retries now share
the pending change, and 119 hosts joined in 40 s. The old code was not run at that size.

## Offering blobs brought the cluster down

One sweep worked at once, with 384 plans committing together. Forty sweeps, with 1,024, did not. About 25 s
after the submissions the leader lost etcd by timeout. Three epochs began in the next 50 s, and service had not
resumed when the cluster was stopped. No confirmed sweep was lost.

The former leader's profile showed `_distribute_blobs` and the creation of tasks, in a process of 1 GB. Each
attempt of an append offered its blob to all 128 hosts. Without a leader an attempt fails at once and
repeats after 50 ms, so eight plans a host kept calling every host, and that load timed out the elections.

Now an append offers its blobs until a majority has them and not again, never without a leader, and a host
distributes two at a time. The three changes were measured together: the same backlog ran with one leader
throughout, while the hosts copied up to 767 MB a second.

## The leader's CPU: the first attempt missed

The scheduler was sized for 100 batches a second. The engine delivers 238.

| Run | Leader's agent | Progress request |
|---|---|---|
| 32 hosts | 0.48 cores | |
| 128 hosts | 0.57 | 0.56 s |
| 128, a third of the replication rounds, and no report after a commit | 0.57 | 0.94 s |
| 115, a quarter of the batches | 0.51 | |

The first guess, from 32 hosts, was that the number of replication requests dominates. Pausing three times
as long changed nothing but latency, and throughput went from 93.0% to 93.6%, which is noise. It was
dropped, and is `experiments/busy_pacing.patch` of commit d94a9dc, where it applies.

Equal figures were the clue. `/proc/PID/schedstat` showed the leader running for 3.8 s and waiting for a
core for 4.2 s of 8 s. It is saturated, and 0.57 is its share against 32 nodes at niceness 3. Rounds and
groups stretch to fit, so a saving appears as lower latency or not at all until demand falls below that
share. Neither change did that alone; the two were not tried together.

The profile is flat: TLS and socket writes 23%, decoding each entry twice 9%, reports 6%, encoding 6%, and
applying 5%.

## The leader's CPU: relays, and six smaller changes

### A cheap measurement

`python -m benchmarks.cluster.ledger leader --hosts 128` runs the real ledger, scheduler and executors, with batches
that only sleep. On one machine of 8 cores it collapsed, because the followers alone need 13 cores. The figures
below spread the same 128 hosts over nine machines. The leader's machine also ran a real sweep, since cold
caches decide the result: a decode of 45 us in a loop took about 300 us beside memory-bound processes. The
old code then gave what the real cluster had: followers at 0.18 cores, and reads of 0.7 s.

One run each, at about 240 batches and 4 reads a second. Each row adds to the previous one.

| Change | Leader, cores | Follower beside it | Read, median | Leader sends |
|---|---|---|---|---|
| Before (only 201 batches a second) | 0.67, saturated | 0.18 | 737 ms | 86 MB/s |
| Replication through 11 relays | 0.71, saturated | 0.22 | 273 ms | 8.1 MB/s |
| No read for each lease, no report after a commit | 0.66, saturated | 0.19 | 159 ms | 8.6 MB/s |
| Entries decoded once, four records a second | 0.52 | 0.17 | 125 ms | 8.5 MB/s |
| Checkpoints up to 15 s apart | 0.56 | 0.17 | 109 ms | 8.5 MB/s |
| Packed counters | 0.44 | 0.08 | 76 ms | 9.1 MB/s |
| Calls combined by 6 relays, rarer searches for hosts to wake | 0.35 | 0.09 to 0.10 | 62 ms | 5.0 MB/s |

- **The first guess, bytes, was a tenth of the story.** Relays cut the leader's bytes tenfold and left it
  saturated. They bought latency, and let later savings show.
- **Every lease caused a read.** A grant carried the leader's position, the host was nearly always behind it,
  and so each batch waited for a confirmation round. A prepared configuration needs no position.
- **Checkpoints gained nothing at the leader** within the noise. Followers on their own machines went from 0.18
  to 0.15 cores, so the change stayed.
- **Python integers were the followers' cost**: about 650 a batch, decoded, added and freed. In a loop,
  decoding went from 46 to 22 us and adding from 55 to 11 us. An entry grew from 9.6 to 10.9 KB, and from 3.2
  to 3.4 KB compressed.
- **Raising the garbage collector's threshold to 50,000 gained nothing**: 0.432 against 0.437, and 0.354
  against 0.349. It was dropped.
- With 40 users the last two rows gave 0.62 and 0.47 cores. One scan in the scheduler, `_get_max_load`, was 9%
  of the first, and now runs only for new sweeps.

Three later changes were measured only on real machines, together with others: rarer upkeep of etcd, the
durable index travelling with the next record, and a small cache of what a commit needs from its plan. Two
clusters before and after the last two gave 0.33 and 0.38 cores, so their gain is below the difference between
machines. The aim of 0.3 cores was missed, and the target of 0.5 met.

### Why a relay keeps no state

| Option | Verdict |
|---|---|
| Forward the request, and return every host's report | Chosen. The leader's counting, admission and fencing are unchanged. The price is that a group moves at the pace of its slowest host, so a slow or silent one is sent back to its direct link. |
| Relays replicate from their own logs, and aggregate acknowledgements | Not built. It adds a disk sync to the path, and confirmation rounds and incarnations would have to be tracked at two levels. |
| Carry commits in the answers to heartbeats | Not built. A lease would wait for one and a half rounds. |
| Fold a batch's QPU records before committing | Not built. Every host checks that a batch is complete, and that check needs them. |

Three hosts are not slower. `benchmarks.cluster.ledger latency`, old and new alternately on three busy cores: a commit's
median was 27.6, 28.8 and 30.4 ms against 22.1, 28.1 and 22.4 ms, and concurrent commits 514, 445 and 561 a
second against 608, 721 and 713. Reads took 1.2, 3.0 and 3.8 ms against 2.3, 3.4 and 4.3 ms; the new code also
asks its peers.

The collapse on one machine showed another weakness. While commits were slow, hosts kept taking leases, and each
new leader was sent every waiting commit at once and stalled in turn. All hosts together now have about 1,024
commits open at most. That overload was not run again.

### Decoder models

P1 needs a model on a majority, so sending it to fewer hosts saves at most half. Making it smaller saved more.

| Encoding of 3.2 MB | Size |
|---|---|
| Zstandard, level 3 | 506 KB |
| Level 19, in 0.55 s | 304 KB |
| Bytes grouped by significance, then level 3 (chosen; it needs no knowledge of the format) | 100 KB |

A receiver also compares a checksum of the file that the sender verified, instead of decompressing and hashing
it for 5 ms. Before the smaller encoding, requests took over 2 s while 1,024 plans committed; with it, the
slowest progress request of three backlogs took 1.1 s. The peak fell from 767 to 155 MB a second.

In a backlog's first 20 s the leader still used 0.53 cores, because each round had a record of plans. With plans
sharing the records of batches it used 0.40. That leader was on another machine, whose later periods were also
0.1 lower, so most of the difference may be the machine.

In the backlog's first period, three runs before d4f90d5 had leaders at 0.37, 0.40 and 0.53 cores. That commit has 0.47.

## Shares at 128 hosts

`cluster status` now shows the users' CPU seconds under the backlog, and they revealed a regression.

| Commit | Lowest, median and highest total after 120 s | The same in the last 20 s |
|---|---|---|
| a7c4b7f | 2,828, 3,300, 3,421 | 472, 537, 611 |
| d7ee44e | 401, 1,255, 15,412 | 0, 211, 2,196 |

The scheduler's only change between them is 96ea564, which divides a user's credit by the number of users. The
likely cause, from reading and not from a run: a sweep gets another machine only when it lags by its share times
its compile horizon, about 435 s here, and the credit now caps every lag at 262 s. The first users then keep the
machines that hold their programs. One machine cannot show this.

The scheduler's simulation reproduced it, with 40 users arriving 0.3 s apart on 128 machines:

| Policy | Lowest, median and highest CPU seconds, from 92 to 132 s | Compilations |
|---|---|---|
| Unchanged | 140, 622, 5,238 | 1,346 |
| The earlier, undivided credit | 482, 1,081, 1,130 | 1,934 |
| Credit raised by twice the threshold | 826, 1,021, 1,220 | 1,774 |
| Threshold at most half of the credit (kept) | 976, 1,019, 1,112 | 1,810 |

On 32 machines each user's share is less than one machine, and after the same time the first user still had
three times the median under the last three policies.

The kept policy then ran on 128 new machines, at d4f90d5. Unlike the run of d7ee44e, no sweep preceded the backlog.

| Period of 22 s | Before | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Lowest CPU seconds | 1 | 52 | 342 | 457 | 505 | 459 | 474 |
| Median | 9 | 152 | 547 | 539 | 543 | 552 | 535 |
| Highest | 3,734 | 1,905 | 666 | 710 | 608 | 590 | 614 |
| Users within 10% of the mean | | 1 | 19 | 18 | 38 | 38 | 35 |
| Cores charged to these users | | 771 | 935 | 985 | 960 | 956 | 946 |

The regression is gone: over periods 2 to 6 the users got 2,573 to 2,807 s, which is 9% apart. No single period
meets the target of 10%, nor do periods 3 to 6 together (15%). The leader used 0.47 cores in the first period and
0.33 to 0.39 afterwards. The mean rate was 2.61 million shots a second, against 2.60 at d7ee44e.

Two things remain:

- **The totals are 2,794 to 11,033 s**, with a median of 3,056. That is worse than a7c4b7f, probably because its
  larger credit let later users catch up. Seven users had over 1,000 s each before the first period, in which the
  highest took 1,905 s and the median 152. The gap between the lowest and highest total of the 39 listed users
  then stayed at 3,000 to 3,200 s.
- **The periods cover 39 users.** `read_cpu_seconds` in the benchmark drops a user without queued configurations,
  and all 300 of the first user's had started by the end of period 1. `cluster status` showed 3,734 s for that user
  before the periods and 11,033 s after them, so 7,300 s against about 2,900 for a median user. The last row above
  is about 200 cores short in period 1, which would explain the difference. That is an inference: the user's time by
  period was not recorded.

## What would break first at 10,000 nodes

Not measured. At 8 QPU nodes a host that is 1,250 hosts, and about 2,600 batches a second.

1. **The leader's work for each batch.** An eighth of the batches took 0.22 cores against 0.38, so a batch costs
   about 0.7 ms: scheduling, decoding, compressing and applying. That fills its one event loop near 1,200 batches
   a second, or 550 hosts. Leases and entries would have to cover many batches.
2. **Every host applies every commit**, at about 0.3 ms each, which would be 0.8 cores on every machine. The
   ledger would have to live on a few hosts, and P1 would have to name those.
3. **Fixed timeouts.** The pause between rounds is 0.6 ms a host: 0.75 s at 1,250 hosts. A paused relay would
   then cost its group the leader timeout of 1.25 s. An election's poll allows 0.5 s for all hosts.
4. **A relay's bytes**: 71 hosts at 7 MB a second each. That needs a third level.
5. **Every host stores every decoder model**, over connections between all pairs of hosts: about 25 a second in a
   steady backlog, and 10,000 at its start.

Shot data never leaves a machine at default settings, so the data plane is not on this list.
