# Sharing the cluster between users

## Problem

Forty users queue 300 configurations each. They must get equal CPU time, a small job must pass the
backlog, one configuration must fill every core, and no core may wait for a compilation. A reference
compilation takes many seconds, and a small configuration's can cost more than all of its batches, so
compilation cannot be left out of the accounts.

## Design

A host reports its complete state (leases, prepared programs, free capacity) after every event and once
a second, and the reply holds its new leases. The leader sends a host nothing but "report now". A lost
reply, a restarted host and a new leader therefore need no code of their own: the next report is the
truth. Pushing leases was not built, because it needs acknowledgements and a second reconciliation path.

Batches go only to machines that hold the programs, so a batch slot never waits for a compilation.
Users are ordered by virtual time (start-time fair queuing), charged with an estimate at the grant and
corrected at the end. Decayed usage, as in Slurm, was rejected on paper: a newcomer has zero usage and
takes the whole cluster for about a half-life.

## What was tried

The policy has no I/O, so `tests/cluster/test_scheduler.py` drives it with simulated hosts. The table
gives the lowest and highest CPU seconds of four users over 240 s: one with long batches, one with a
single configuration, one with mostly compilation, and one with ten sweeps.

| Policy for compile leases | 1 machine of 8 cores | 5 machines |
|---|---|---|
| A sweep may always compile for its share of the cores | 250 to 1,012 | 1,441 to 4,216 |
| Only while its user is not ahead of the machine's next batch | 455 to 538 | 2,214 to 2,483 |
| Also: order by virtual finish time; express slots only for new sweeps | within 10% | within 10% |

- The first guess was that ordering batches fairly is enough. It is not: compilations ran outside that
  order, and ten sweeps got ten entitlements.
- Express slots for every cheap sweep were the same leak again (443 to 509 s on one machine).
- Two reserved compile slots a host did not let a small job pass: forty new large sweeps took them, since
  a sweep's cost is unknown until it has compiled. A rate (one extra compilation per host per 0.5 s)
  cannot be occupied, and replaced them.
- A look-ahead measured only in CPU seconds kept 370 tiny configurations compiled on 5 machines. A cap of
  two per core left 100, and cut the simulation from 44 s to 9 s.

## The leader's time

Simulated: 128 hosts of 8 cores, 40 users, 1,028 active configurations.

| Change | Per report | Looking for hosts to wake |
|---|---|---|
| Every report compares every sweep's supply with its share | 1,617 us | 171 ms |
| At most one such comparison per 20 ms, with an early exit | 127 to 231 us | 6 to 10 ms |

At about 430 reports a second (128 heartbeats, and three for each of 100 batches) that extrapolates to
0.1 core. The search for hosts to wake is throttled to another 0.1.

## Found on real clusters

- A machine whose only decoder node was paused kept its leases for good, because its agent still
  reported. Timing leases out would duplicate the work of slow decoders. Instead a host gives its leases
  back when its machine has had no usable node of some role for 2 s.
- A new large sweep waited 20 s for its first batch behind 40 users who were equally due. Its first batch
  may now overload a host.

## What breaks first at 10,000 nodes

Not measured. That is about 1,250 hosts at 8 QPU nodes each, or 625 at the default. Reports and commits
both pass through the leader's one event loop, and by the figures above reports alone need most of a core
near 1,000 hosts; the ledger's replication to every host comes before that. Longer leases would cut the
reports in proportion. On one machine, every agent holds a connection to every node, so descriptors grow
with hosts times nodes: 16,000 at 16 hosts and 1,024 nodes.

## Under load

`benchmarks/traffic/load.py` with reference-size sweeps, 120 s each, while other work shared the machine:

| Run | Load average | Acknowledge, p99 | Read, p99 | Small job, p95 | New reference job, worst | Shares |
|---|---|---|---|---|---|---|
| 16 cores, workers at normal priority | 190 | 1.0 s | 1.1 s | 7.0 s | 71 s | -48% to +277% |
| 12 cores, long compilations at lower priority | 60 | 0.65 s | 0.22 s | 1.8 s | 32 s | -100% to +39% |
| Also: early compilations charged in proportion | 30 to 45 | 0.36 s | 0.11 s | 1.4 s | 23 s | -20% to +16% |

The load differs between the rows, so the latencies do not isolate either change. The shares do. The
first user filled the idle cluster with compilations of 16 s each, and paid for them at a fortieth of the
cores: no batch at all for minutes. That was fair in total and useless in practice. A compilation that
began among fewer users is now charged in that proportion. The remaining spread, 36 to 52 CPU seconds,
is about what whole batches allow in so short a period.

## Forty users on 32 cores

The first runs on a whole machine showed a user with no batch at all between 50 and 95 s after the start. The
simulated hosts reproduced it. The first user whose plan commits has every core while 39 others compile, and
took 160 to 540 CPU seconds. Each of the others kept up to 10 s of the whole cluster as credit, 320 CPU
seconds, so at a share of 0.8 cores the first user then waited for minutes. That limit was meant for one user
who falls behind. It is now divided by the number of other users, with a minimum of 30 CPU seconds.

- Reading the limit showed a worse fault. Batches were ordered by virtual finish time, and a user whose batch
  cost more than the credit could never have the lowest. On two simulated cores, a user with batches of 100 s
  got 101 of 2,000 CPU seconds. The offset is now half a batch, and at most half the minimum credit.
- Any charge used to move the limit. With a small credit, one long compilation would level everybody else. Only
  a batch granted in the normal order moves it now.
- The smaller credit broke sharing at 128 hosts, where no lag reached the threshold for compiling on a further
  machine: see [scaling](scaling.md#shares-at-128-hosts). The tests then had at most five machines with several users.
- A simulated first user still waits for up to about a minute: 30 s of credit, and a part of its compilations.

Compilations were charged when they finished, so a cancelled one was free, and usage in a report that found no
leader was dropped. Hosts now report a compilation's CPU time as it grows, and repeat usage until it is
answered. A lost reply can charge it twice, which costs one user a few seconds once.

| Period | CPU seconds a user | Highest over lowest |
|---|---|---|
| 70 s with a leader's death, before these changes, three runs | 16-65, 22-61, 21-54 | 2.6 to 4.0 |
| The same, after them, two runs | 26-56, 23-56 | 2.2, 2.5 |
| 220 s: healthy, a follower dies, the leader dies | 132-147, 132-147, 128-156 | 1.11, 1.11, 1.23 |
| All 660 s | 408-432 | 1.058 |

The spread stays at 15 to 30 CPU seconds however long the period is. That is one or two batches: the reference
sweep's cost 6 s on average and up to 25 s. A new leader also starts all users level. Smaller batches would
narrow it, but `batch_size` determines the shots, so the scheduler cannot choose it.
