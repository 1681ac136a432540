# A backlog on 40 real workers, before and after serial families

## The question

The virtual cluster promised 830 finished configurations in 17 minutes for [serial families](serial-families.md). Do real workers agree?

## Method

`record_cluster backlog examples/reference_sweep.toml --seconds 1030` queues 48 reference sweeps of 40 users, one after another within about 12 s. One more user runs a small sweep every 10 s,
and every 4 minutes a new user runs one reference configuration. Each cluster has 40 workers of 4 Zen 4 vCPUs, and three hosts with `--cores 0`.
0.5.0 and 13580c6e ran at the same time, on alternate machines of one pool, and their hosts shared three machines. 307b28d6 ran earlier, on other machines of that type. **Each column is one run.**

The limit is about 1,250: 160 cores for 1,030 s, over 131 CPU seconds for a configuration's shots and plan.

| At 1,030 s | 0.5.0 | 307b28d6 | 13580c6e | Target |
|---|--:|--:|--:|---|
| Finished | 206 | 661 | **690** | 750, **missed** |
| Computed, in millions of shots | 773 | 852 | 939 | |
| Open | 1,805 | 1,657 | 907 | |
| Held shots, in minutes of the work since 412 s | 2.8 | 1.6 | 1.3 | 1.5, met |
| Users' CPU time over the mean | 0.92 to 1.41 | 0.70 to 1.33 | 0.82 to 1.42 | 0.85 to 1.2 after an hour |
| The same without the first user | 0.92 to 1.12 | | 0.82 to 1.15 | |
| A small sweep: median and slowest of over 100, s | 3.95, 6.6 | 3.6, 6.5 | 3.5, 6.1 | No slower, met |
| A late user's configuration, to its end, s | 134, 162, 147, 103 | 79, 90, 68, 99 | 76, 85, 68, 64 | No slower, met |
| A progress request: median and slowest 1%, s | 0.04, 0.20 | 0.03, 0.09 | 0.04, 0.23 | |

None of the 21,000 requests of either simultaneous run failed. `check_digests` computed 17 batches of 9 configurations of 13580c6e again on a Xeon, and all were equal.

No run lasted an hour. From 412 s on, 13580c6e computed 3,300 configurations an hour and finished 3,000; 0.5.0 computed 2,940. By **extrapolation** the first hour ends with about 3,050, which misses 3,900.
The virtual cluster's 4,050 assumes shots of 131 us, where these took 146.

## Where the cores' time went

| Share of the workers' cores | 0.5.0: first 206 s | Last 206 s | 13580c6e: first 206 s | Last 206 s |
|---|--:|--:|--:|--:|
| The backlog's batches | 55.5% | 77.5% | 72.9% | 85.2% |
| Their audits | 2.0% | 10.5% | 2.2% | 6.6% |
| Compilations and their audits | 38.3% | 4.2% | 21.3% | 3.5% |
| The worker's own process, which sends | 2.2% | 2.5% | 1.4% | 1.1% |
| Stolen by the hypervisor | 1.6% | 2.0% | 2.1% | 1.5% |
| Idle | 1.8% | 0.2% | 1.5% | 0.3% |

The first two rows count each lease at its start, and the rest come from the machines' counters. A backlog has no tail.

| us a shot in links + QPUs + decoder, on 40 QPUs, from 412 s on | 0.5.0 | 13580c6e |
|---|---|---|
| `graph`, `gate` | 30 + 19 + 78 | 22 + 15 + 65 |
| `graph`, `state` | 45 + 25 + 114 | **68** + 20 + 102 |
| `graph`, `auto`, with two timelines | 42 + 21 + 86 | 38 + 17 + 74 |

## What stands in the way

1. **Split families.** The 68 us above are a bug of that day: [queued leases were taken for stalled](bugs/scheduling/queued-lease-taken-for-stalled.md), and their members then ran alone.
   At about 33 us, all shots would have taken 8% less time. It is fixed, but the backlog was not run again, to keep the machines' budget for tests of faults.
2. **The start.** Nothing finishes before a first family does, after about 300 s, and 250 computed configurations are unfinished at any time after that. That is 0.6 of a family for each machine.
3. **The first user** opens a family on every idle machine before the others submit, and is still 1.4 shares ahead after 17 minutes, as in 0.5.0.
4. **The mix.** Each user's second and third families are the costly `state` and `auto` plans on 40 QPUs. The limit of 1,250 assumes the sweep's mean.

## The second run's questions

Only separate machines can answer these. Do the agents level off, and does the leader keep its term, over 30 minutes of this backlog? Do workers with an enforced 2 GiB a core and 5 GB of disk keep up?
After a power loss of all hosts and a loss of 90% of the workers, do small jobs go on, and do configurations finish?

## Wrong guesses

The virtual cluster showed neither the collapse of 307b28d6 nor the split families. Both came from how real batches vary within a lease, which it does not model.
