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
   At about 33 us, all shots would have taken 8% less time. It is fixed, and the [second run](#the-second-run) has the fix.
2. **The start.** Nothing finishes before a first family does, after about 300 s, and 250 computed configurations are unfinished at any time after that. That is 0.6 of a family for each machine.
3. **The first user** opens a family on every idle machine before the others submit, and is still 1.4 shares ahead after 17 minutes, as in 0.5.0.
4. **The mix.** Each user's second and third families are the costly `state` and `auto` plans on 40 QPUs. The limit of 1,250 assumes the sweep's mean.

## The second run's questions

Only separate machines can answer these. Do the agents level off, and does the leader keep its term, over 30 minutes of this backlog? Do workers with an enforced 2 GiB a core and 5 GB of disk keep up?
After a power loss of all hosts and a loss of 90% of the workers, do small jobs go on, and do configurations finish?

## The second run

3ada6092 ran once, for 38 minutes, on 40 new workers of the same type and three hosts of 2 vCPUs. Every fourth worker had a memory cgroup of 8 GiB and a disk of 5 GB. It cost 103 core-hours.

| Second | Event | Finished | Open | Committed shots, millions | Held | The leader's agent over the last 300 s: median and most, MiB |
|--:|---|--:|--:|--:|--:|---|
| 412 | | 198 | 859 | 310 | 77 | |
| 618 | | 417 | 748 | 519 | 83 | 301, 343 |
| 1,030 | | **864** | 680 | 949 | 84 | |
| 1,200 | | | | | | 327, 380 |
| 1,800 | | 1,628 | 633 | 1,707 | 79 | 336, 396 |
| 1,820 | All hosts lost power at 1,805 s, and served at 1,814 s | 1,631 | 638 | 1,715 | 0 | |
| 1,920 | 36 workers lost power at 1,915 s | 1,633 | 717 | 1,719 | 68 | |
| 2,276 | | 1,644 | 706 | 1,775 | 41 | |

- From 412 s on it finished 3,710 configurations an hour, so the first hour **extrapolates** to 3,480. The target of 3,900 needs the first 300 s, in which nothing finishes, and the 6% of audits.
- After the first 412 s, the cores spent 85 to 87% on the backlog's batches, 5 to 6% on their audits, 4 to 5% compiling and 1.2% in the workers' own processes. Under 1% was idle.
- No term ended in 30 minutes, and none of 36,090 requests failed. Progress requests took 0.03 s at the median, 0.17 s at p99 and 0.81 s at most.
- The leader still gained about 1 MiB a minute, and the followers 2, so **the agents are not flat**.
- The smaller workers spent 91.1% of their cores in nodes, against 92.6%, and finished 2,678 batches each against 2,735. None had a kill or a warning.
- After 30 minutes the first user had 1.33 shares, and the others 0.92 to 1.07.
- The restart of the hosts lost 79 million held shots, and the next 110 s committed 4 million. That cost remains.
- After the mass loss, 38 small sweeps took at most 5.4 s, where 0.5.0 took up to 357. Two late users' reference configurations took 190 and 96 s.
  The survivors finished 11 configurations in 6 minutes, the first after 200 s. Their cores could compute about 38.
- `check_digests` computed 67 batches of 24 configurations again on a Xeon, and all were equal.

## Wrong guesses

The virtual cluster showed neither the collapse of 307b28d6 nor the split families. Both came from how real batches vary within a lease, which it does not model.
