# Finishing a backlog's families one after another

## The problem

On 40 real workers of 4 cores, 48 reference sweeps kept the cores 99% busy. After 17 minutes they had computed the shots of 981 configurations, and finished 250.
A family of ten costs 1,300 CPU seconds or more, but a user opened another one after lagging by 160. That slowed the others on its machine, whose users then lagged too.
Any number of open families is a stable state of that rule, since every user gets a share from parts of several machines.

Unless a row says otherwise, the figures are single runs of `python -m benchmarks.cluster.virtual_backlog`: the real scheduler on a virtual clock.

## The design

It is start-time fair queuing with a family as the unit (`serial_families.py`).

1. A family is *serial* on a machine if it needs over 300 CPU seconds, and under 15 minutes of that machine. Only one serial family competes for a machine's cores.
2. A running family's remaining part is *reserved*: it counts in its user's virtual time already. The user with the lowest sum gets the next machine.
3. Another user displaces a running family only if behind by half a family at its start, and by more later.
4. A machine compiles its next family during the last batches of the current one.
5. Smaller and longer families interleave as before. On shared machines, a user's long families merge into the most advanced one.
6. A family that others keep waiting moves, before its sweep opens another.

Every family reserves the same amount, that of the largest. With its own size, a user with large families would have a lower virtual time at equal shares,
and the limit on credit would take the difference away.

This adds five constants and removes none. One rule for all sizes was the aim. But users with endless configurations, or with configurations of two CPU minutes,
get equal shares within a minute today, and turns would end that.

## Results

"Before" is 2d3acbff. "After" is 97ca5002, or an earlier commit for 10,000,000 shots. It also has the cheaper audits of the same day, which account for most of the gain in the computed column.

| 40 users, one hour | Finished at 1,030 s | Finished | Computed | Open | Users over the mean | A late user's single configuration, s | A late sweep's first configuration, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 40 x 4 cores, before | 500 | 3,251 | 4,049 | 1,790 | 0.98 to 1.08 | 56 | 813 |
| after | 830 | 4,050 | 4,363 | 742 | 0.97 to 1.03 | 36 | 426 |
| 10 x 4, before | 10 | 630 | 909 | 859 | 0.98 to 1.07 | 221 | 3,177 |
| after | 210 | 1,010 | 1,081 | 227 | **0.77 to 1.25** | 36 | 1,053 |
| 3 hosts x 8, before | 7 | 340 | 502 | 407 | 0.99 to 1.01 | 499 | 2,243 |
| after | 150 | 610 | 641 | 173 | **0.64 to 1.43** | 32 | 1,732 |
| 1 host x 32, before | 132 | 662 | 749 | 147 | 1.00 to 1.04 | 313 | 597 |
| after | 230 | 920 | 934 | 141 | **0.88 to 1.42** | 16 | **1,198** |

A small job took 1.2 to 2.7 s before, and 1.2 to 2.0 s after. With `--varied` on 20 workers, 270 finished in 1,030 s instead of 80.
With 10,000,000 shots on 20 workers, 170 finished in 4,120 s instead of 10, and a late single configuration took 766 s instead of 781.

With 1,000 machines of 8 cores in the tests' simulation, 1,670 configurations had finished after 220 s instead of 12. But 29,500 were open, against 35,200,
because the first users compile on every machine.

On real processes, four users queued families of about 400 CPU seconds on two workers of 2 cores, in one run. Two users ran at a time, and the other two followed after 4 minutes.
30 configurations were open in between, and a small job took 0.8 to 1.4 s, and once 8.3. The first family completed over 45 s after its user's CPU time had stopped growing; that wait was not traced.

## What it costs

- With more users than machines, an hour holds only two or three families of each user, so shares differ by one family. A sweep makes no progress between its turns.
- On one host, a late sweep's first configuration came later. Before, the limit on open programs let each user run three members at a time, which finished
  early and cost 20% of the throughput.
- A newcomer starts level with the user who is furthest behind, so it can gain about one family.
- Choosing a lease takes the leader longer, but a large cluster needs fewer leases. See the next section.
  A first version took 2 to 10 times as long, because it summed every held family's batches for each choice.

## The leader's CPU time

This is `Scheduler.grant_leases` in the tests' `Simulation`, with 40 users' reference sweeps, in three alternating runs on an overloaded computer.
The period is from 60 to 100 simulated seconds, or to 160 with one machine. It does not include audits or events.

| Machines x cores | Version | Grants | us per grant | ms per simulated second |
|---|---|--:|--:|--:|
| 1 x 32 | 1d26fab6, without serial families | 367 | 335, 475, 391 | 1.2, 1.7, 1.4 |
| | ef80f2c1, with them | 324 | 1,137, 1,083, 1,219 | 3.7, 3.5, 3.9 |
| | optimized | 324 | 884, 911, 833 | 2.9, 3.0, 2.7 |
| 300 x 8 | 1d26fab6 | 4,159 to 4,594 | 262, 195, 209 | 30, 20, 23 |
| | ef80f2c1 | 3,040 to 3,209 | 408, 340, 366 | 31, 26, 29 |
| | optimized | 3,046 to 3,113 | 327, 263, 279 | 25, 20, 22 |
| 1,000 x 8 | 1d26fab6 | 11,034 to 11,340 | 280, 187, 266 | 79, 52, 73 |
| | ef80f2c1 | 5,743 | 655, 664, 551 | 94, 95, 79 |
| | optimized | 5,743 | 460, 493, 564 | 66, 71, 81 |

The time per grant overstated the cost: the last column is what limits the cluster's size. Later periods were not measured again.

The profile was flat, except that `list_joinable` took 30% with 1,000 machines. The optimized version counts a work's pending batches once for each estimate,
estimates a family once in `is_serial`, and avoids generators, `max` and calls of generic aliases in the innermost functions. These were measured only together.
A digest of all grants is unchanged with 1, 40, 300 and 1,000 machines. That comparison needs fixed hashes of `UserQueue` and `SweepQueue`,
since with hashes of addresses even one version's runs differ. `choose_overload_task`, for one, breaks ties in the order of a set.

Skipping `list_joinable` or the sort of the users would save more. But later choices reuse their results, so that would change decisions.

## Each change's gain

On 20 workers with 20 users, each row adding to the previous ones.

| Change | Finished at 1,030 s | At 2,060 s | Users over the mean then |
|---|--:|--:|--:|
| Rules 1 to 3 and 6 with a constant margin, and with costlier audits | 350 | | |
| A unit that assumes the shared timeline, and the cheaper audits | 450 | 1,010 | 0.69 to 1.12 |
| Reservations by machine, and none for a family that only fills a gap | 420 | 1,040 | 0.87 to 1.22 |
| The margin grows with a family's progress | 430 | 1,070 | 0.86 to 1.29 |
| Rule 4 | 440 | 1,080 | 0.93 to 1.09 |
| A reservation lasts only while its family may soon run | 420 | 1,070 | 0.91 to 1.04 |

Merging long families took the run with 10,000,000 shots from 70 finished to 170. Twice the time limit for machines of one or two cores took
`--varied --cores 2` from 128 finished in 2,060 s to 250.

## What failed

- **The first version collapsed on real workers**, which finished only 661 in 1,030 s, with 363 families open. The virtual cluster had shown nothing of it.
  Single sweeps opened up to 25 families within two seconds. The traces show those bursts after costly first members, and at the ends of families, whose short last batch
  costs over twice as much for a shot. By our reading, either put the sweep's estimate over the 15 minutes. Its families then counted as interleaved, and its user,
  an ordinary family behind, was due on every machine. The estimate now leaves such batches out. Above all, a wrong estimate is now harmless: beside a serial family,
  a long sweep only copies what it has open. With a random eighth of the sweeps misjudged in each minute, 270 finish, as without that.
- **Filling the gaps with held families.** The first user of an empty cluster has a family on every machine, so it got every gap, and 1.3 to 1.9 shares. Reserving those families
  instead left it 0.7 of a share. Rule 4 removed most gaps.
- **A margin of a whole family** finished no more, and spread the shares to 0.74 to 1.32.
- **Trusting a prediction** let one late configuration displace four families, each of whose users then displaced another.

## What stands in the way

The gap between computed and finished is now about half a family for each machine, which is the least that whole families allow. The first user of an empty cluster still
compiles a family on every machine, and those stay open until its turns come.

A late sweep of long families can still open many: 10 within 25 s on 12 simulated machines of 4 cores, beside three other users. The cause was not traced.
