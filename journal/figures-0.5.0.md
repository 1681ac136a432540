# The runs behind the figures of 0.5.0

[The manual's page](../docs/performance.md) summarizes these runs. Commands are modules of `benchmarks`. The old version is 0.4.0 (5bed7be), which ran first in each pair, with its own
copy of the benchmark. Timings are from three new VMs with 32 vCPUs of an AMD EPYC without AVX-512, one for each of the first three sections. "Wait" is the time for which the vCPUs,
summed, waited for the physical host. Rates are from a Xeon under a load of 60 to 80.

## The main job, at 3addae11

`throughput.sweeps fifth`, with 1,000,000 shots and an empty plan cache, on a Zen 3:

| Run | Wall time, s | First result, s | Links, QPUs, decoders, CPU us a shot | Cores on shots | Errors | Wait, s |
|---|--:|--:|---|--:|--:|--:|
| 0.4.0 | 506.5 | 15.3 | 34, 51, 155 | 28.4 | 9,143 | 7.7 |
| New | 372.2 | 10.8 | 47, 29, 104 | 29.1 | 6,644 | 2.0 |
| 0.4.0 | 458.9 | 12.1 | 30, 47, 139 | 28.2 | 9,143 | 1.8 |
| New | 364.3 | 11.9 | 46, 29, 101 | 28.9 | 6,644 | 1.6 |
| 0.4.0 | 450.4 | 12.1 | 29, 46, 137 | 28.4 | 9,143 | 1.4 |
| New | 348.7 | 9.4 | 44, 28, 97 | 29.0 | 6,644 | 5.9 |

The gain is 1.26 between the medians, and 1.36, 1.26 and 1.29 in the pairs. The machine became faster during the hour, which favours the version that ran second.
A shot's CPU time gains 1.23, so the rest of the system has little left to give here: 29 of 32 vCPUs compute shots. With links at 0.4.0's cost, the gain would be about 1.4.

These followed on the same machine:

| Command | 0.4.0 | New |
|---|---|---|
| `first_result --distances 31 --trials 3`, the new version first, s | 13.06, 12.33, 13.15 | 9.54, 9.31, 9.85 |
| `commands`: `run`, s | 6.42, 6.28, 7.06 | 5.32, 6.86, 5.46 |
| `plan` | 4.63, 4.74, 4.90 | 4.53, 6.49, 5.04 |
| `plan` again | 0.61, 0.59, 0.61 | 0.44, 0.62, 0.43 |
| `run` after `plan` | 5.02, 5.79, 4.65 | 3.26, 4.46, 4.14 |
| `run` again | 0.75, 0.89, 0.67 | 0.64, 1.17, 0.65 |
| `export` | 1.74, 2.52, 1.58 | 1.00, 1.54, 1.51 |
| `results` | 0.57, 0.61, 0.53 | 0.49, 0.66, 0.46 |
| `preparation --fidelities 0.97 0.96`, three at once: a new plan, CPU s | | 10.03, 10.19, 10.18 |
| Another fidelity | | 3.13, 3.18, 3.17 |
| A first rebuild | | 2.23, 2.23, 2.17 |
| A further rebuild | | 1.79, 1.80, 1.81 |

The day before, at 2994ad41 and with `--max-shots 196608`, the fifth took 105.5, 99.5 and 96.3 s, against 142.2, 131.4 and 122.8 s. `throughput.sinter_sweeps fifth` gave 2,919 us a shot
on a Zen 3 with 32 vCPUs, in one run.

## Large circuits, decoders and a long history, at 051176b5

`throughput.commands` had the machine to itself. The other three ran side by side: `large_circuit` on vCPUs 0 to 7, one process for each decoder case on 24 to 31, and in the second
run `ledger history` on 16 to 23. 0.4.0's one run of `large_circuit` had no such neighbours, which favours it.

| `throughput.commands`, s | 0.4.0 | New |
|---|---|---|
| `run` | 10.75, 9.37, 7.57 | 6.72, 7.49, 6.71 |
| `plan` | 6.37, 7.99, 5.53 | 6.08, 5.35, 5.82 |
| `plan` again | 0.66, 1.18, 0.72 | 0.65, 0.48, 0.54 |
| `run` after `plan` | 4.92, 9.39, 5.33 | 4.38, 3.89, 4.42 |
| `run` again | 0.76, 1.34, 0.80 | 0.90, 0.76, 0.74 |
| `export` | 1.71, 2.61, 1.95 | 1.35, 1.17, 1.12 |
| `results` | 0.55, 0.95, 0.68 | 0.64, 0.62, 0.52 |

0.4.0's second run waited for 52 s of its 33 s x 32 vCPUs.

| `large_circuit --shots 131072 --cases reference 16-nodes` | Reference, 0.4.0 | Reference, new | Distance 101, 0.4.0 | Distance 101, new |
|---|---|---|---|---|
| Pairs a shot | 34,938 | 35,316 | 481,550 | 473,050 |
| Links, CPU us a shot | 139 | 290, 281, 315 | 2,441 | 6,193, 5,538, 5,166 |
| QPUs | 52 | 27, 26, 27 | 665 | 461, 428, 442 |
| Decoders | 161 | 113, 119, 128 | 3,109 | 2,357, 2,202, 2,184 |
| Wall time, us a shot | 157 | 138, 129, 142 | 2,087 | 2,200, 2,281, 2,095 |
| First commit, s | 16.3 | 12.8, 10.1, 12.6 | 177 | 148, 173, 149 |
| Peak memory, GiB | 3.2 | 1.9, 1.6, 1.7 | 11.2 | 7.4, 7.5, 7.2 |

The three new runs had equal digests and no error. They precede that day's [cheaper compilation](compilation-time.md).

**The main job had hidden a regression.** Its timelines serve up to ten configurations, so their doubled cost showed only as 56 us against 35. A lone configuration pays it whole, and is
1.2 to 1.45 times as costly as in 0.4.0 here. A [third attempt](exact-timing.md) to win that back failed.

`decoding.correlated CASE --shots 8192 --seconds 60`, with seeds 501, 502 and 503. Cells are errors, and then CPU us a shot.

| Case | `matching` | `matching-correlated` | `pymatching-correlated` | Its shots, and the errors of `matching-correlated` in them |
|---|---|---|---|---|
| `memory-11` | 226, 224, 240; 5.7, 4.0, 5.3 | 99, 100, 118; 15.2, 11.0, 13.2 | 130, 127, 144; 289, 200, 263 | All |
| `memory-21` | 212, 204, 229; 29.9, 35.1, 34.3 | 28, 38, 40; 83.9, 105, 90.1 | 45, 41, 42; 3,496, 3,865, 3,536 | All |
| `reference-0.93` | 1,711, 1,671, 1,751; 332, 322, 330 | 172, 160, 188; 819, 764, 778 | 92, 58, 58; 42,385, 47,888, 46,859 | 2,560, 2,048, 2,048; 54, 47, 45 |
| `reference-0.95` | 34, 35, 39; 160, 162, 162 | 1, 1, 0; 481, 526, 460 | 0, 0, 0; 25,715, 32,097, 24,990 | 3,072, 2,560, 3,072; 1, 0, 0 |
| `reference-0.99` | None; 32.2, 33.5, 32.5 | None; 198, 234, 192 | None; 5,645, 6,460, 7,159 | All |
| `surgery-11` | 308, 300, 256; 14.0, 13.6, 17.7 | 82, 77, 76; 49.4, 48.3, 59.5 | 94, 86, 90; 1,924, 1,428, 1,825 | All |
| `erasure-11` | 3,589, 3,560, 3,548; 14.4, 12.4, 16.7 | 67, 52, 64; 25.5, 22.5, 29.1 | 179, 170, 166; 1,109, 870, 1,197 | All |
| `erasure-21` | 4,110, 4,134, 4,147; 122, 144, 128 | 29, 32, 41; 203, 243, 209 | 123, 101, 152; 15,280, 16,147, 13,266 | 4,608, 4,096, 5,120; 18, 11, 27 |

| `cluster.ledger history --repeats 3` | Seconds | CPU seconds | MiB |
|---|---|---|---|
| Restart | 7.1, 5.1, 5.7 | 40.0, 26.8, 27.5 | 226, 227, 238 |
| With an empty page cache | 7.0, 6.9, 6.7 | 29.5, 30.8, 28.9 | 239, 238, 227 |
| After 48,000 configurations | 18.9, 17.3, 16.1 | 45.5, 39.2, 37.7 | 366, 377, 369 |
| With an empty disk | 61.2 | 62.8 | 231 |

The [earlier misses](long-history.md) of a plain start were thus the machine's load. The miss after an absence is real.

## Packing, small codes and workers, at c0123f17

| `packing --shots 524288` | One QPU a node, 0.4.0 | New | 64 QPUs a node, 0.4.0 | New |
|---|---|---|---|---|
| First commit, s | 9.0, 9.7, 8.0 | 7.7, 7.6, 8.0 | 9.4, 9.2, 9.6 | 8.3, 9.3, 8.9 |
| Total, s | 18.4, 19.9, 16.4 | 16.3, 15.4, 17.1 | 20.3, 18.0, 17.7 | 14.8, 16.3, 16.1 |
| Links, CPU us a shot | 154, 158, 134 | 333, 313, 329 | 152, 148, 150 | 311, 323, 332 |
| QPUs | 68, 53, 49 | 33, 32, 32 | 71, 37, 38 | 28, 28, 27 |
| Decoders | 368, 369, 333 | 243, 227, 236 | 366, 345, 350 | 225, 237, 238 |
| Peak memory, GiB | 5.1, 4.7, 5.1 | 4.0, 4.0, 3.6 | 9.5, 9.1, 9.2 | 5.6, 5.9, 5.4 |

`small_codes --shots 30000000` took 15.1, 14.8 and 15.3 s in 0.4.0, and now 19.4, 20.2 and 20.4 s. These are CPU us a shot; the stages other than links are medians.

| Distance | Links, 0.4.0 | Links, new | QPUs, 0.4.0 and new | Decoders, 0.4.0 and new | sinter on the pruned graph, one run of 4 s |
|---|---|---|---|---|---|
| 3 | 0.13, 0.14, 0.13 | 0.12, 0.11, 0.12 | 0.03, 0.02 | 0.04, 0.08 | 0.52 |
| 5 | 0.36, 0.36, 0.35 | 0.39, 0.40, 0.41 | 0.07, 0.05 | 0.23, 0.23 | 2.10 |
| 7 | 0.62, 0.63, 0.64 | 1.20, 1.29, 1.27 | 0.22, 0.14 | 0.79, 0.75 | 6.87 |
| 9 | 1.33, 1.36, 1.34 | 2.55, 2.66, 2.63 | 0.41, 0.28 | 1.35, 1.24 | 13.8 |
| 11 | 2.80, 2.69, 2.76 | 5.66, 5.49, 5.74 | 0.86, 0.61 | 2.81, 2.50 | 33.0 |

sinter's whole job extrapolates to 57.8 s, or 96.1 s with all detectors.

`cluster.many_workers --periods 4 --faults kill-leader`, one run:

| Minute | Use: sampling, compiling, audits | Committed | Hosts' audits, cores | Longest commit pause, s | Largest agent, MiB | Median and p99, s: read | Submission | First result |
|---|---|--:|--:|--:|--:|---|---|---|
| 1 | 7.6, 28.7, 24.2% | 0.1% | 18.6 | 39.9 | 878 | 0.17, 1.45 | 0.90, 1.85 | 46, 55 |
| 2 | 75.7, 13.3, 8.9% | 9.8% | 11.4 | 0.8 | 995 | 0.07, 0.73 | 0.41, 1.22 | 42, 66 |
| 3 | 89.9, 4.0, 6.1% | 60.0% | 1.6 | 1.0 | 1,081 | 0.15, 0.91 | 0.24, 1.18 | 62, 70 |
| 4 | 77.9, 9.3, 9.4% | 105.4% | 1.5 | 2.0 | 1,143 | 0.31, 1.46 | 0.64, 1.56 | 66, 93 |
| 5, after the leader's kill | 13.4, 5.4, 12.4% | 45.7% | 1.6 | 1.9 | 1,267 | 0.34, 3.23 | 1.33, 1.86 | 77, 84 |

The last row exposed a new leader's slow start, which [b11b15d8 addressed](agent-event-loop.md). That fix was timed only on the busy machine.

`throughput.busy_workers`, one run, as median, p90 and p99: 5.7, 9.2 and 13.4 s for 76 small jobs; 29.1, 33.2 and 34.4 s for 16 planned ones; 48.0, 50.5 and 55.8 s for 10 new ones.
Its workers had shared one plan cache until this commit, which separate machines do not. The hosts and their audits share the workers' 32 vCPUs.

`throughput.audit_cost` ran three times at once, each on 4 vCPUs. Its targets were set against release 0.3's workers, which had no audits. This benchmark instead uses this release's hosts as the
baseline, so it shows the audits' cost without the planner's growth since 0.3. Those hosts share one plan cache, which favours them.

| Workload | On hosts, s | On workers, s |
|---|---|---|
| `reference` | 30.9, 31.1, 32.2 | 55.5, 53.0, 55.8 |
| `small` | 39.7, 40.0, 39.0 | 78.9, 79.3, 78.7 |

## Rates

Each is one run. The reference rates, `planner reference` and `planner alternation` are from 3addae11. `planner ebits`, `planner phased` and the published circuits are from d5e8fc48.

| Partition, remote gate | X: errors in shots | Z: errors in 250,000 shots |
|---|---|--:|
| `auto`, `auto` | 101 in 250,000 | 65 |
| `auto`, `gate` | 124 in 250,000 | 82 |
| `auto`, `state` | 210 in 180,224 | 10 |
| `graph`, `auto` | 79 in 250,000 | 83 |
| `graph`, `gate` | 203 in 114,688 | 80 |
| `graph`, `state` | 205 in 180,224 | 11 |

| Reference index | Estimate | 95% interval | Runs | CPU s |
|---|---|---|--:|--:|
| 65 | 3.99e-4 | 3.07e-4 to 5.18e-4 | 16 | 51 |
| 77 | 3.04e-7 | 2.36e-7 to 3.91e-7 | 29 | 204 |
| 89 | 1.19e-11 | 9.27e-12 to 1.54e-11 | 16 | 134 |
| 215 | 2.53e-4 | 1.95e-4 to 3.28e-4 | 16 | 52 |
| 227 | 6.23e-8 | 4.94e-8 to 7.86e-8 | 12 | 75 |
| 239 | 2.60e-12 | 2.00e-12 to 3.38e-12 | 14 | 109 |

| Default link and QPU values | Pairs | Seconds a shot | X | Z |
|---|--:|--:|---|---|
| 48 QPUs | 25,433 | 7.84 | 8.64e-4 ±8% | 4.29e-5 ±50% |
| With alternating rounds, estimated | 21,139 | 6.60 | 7.88e-5 ±11% | 1.43e-6 ±9% |
| 64 QPUs | 29,970 | 7.02 | 1.17e-3 ±7% | 6.40e-5 ±45% |
| With alternating rounds, estimated | 25,355 | 6.20 | 1.39e-4 ±14% | 5.61e-6 ±9% |

## Figures whose runs are in other entries

| Figures | Commit | Entry |
|---|---|---|
| 125 workers | 08aef21a | [where-the-time-goes.md](where-the-time-goes.md) |
| 200 workers | ebb876e5 | [real-workers-with-faults.md](real-workers-with-faults.md) |
| 1,000 simulated workers on the busy machine | 20d60ef3, and b11b15d8 for the leader's kill | [agent-event-loop.md](agent-event-loop.md) |
| Compilation; the planner's other rows | 38a4373a | [compilation-time.md](compilation-time.md), [planner-ranges.md](planner-ranges.md) |
| Estimates; the matcher's exactness | 99a83088 | [estimator-cost.md](estimator-cost.md), [matcher-avx2.md](matcher-avx2.md) |
| Switches, dephasing and failures | Up to bf4ac7ac | [switches.md](switches.md), [attempt-dephasing.md](attempt-dephasing.md) |
| Erasure and deadlines; `planner hardware`; forecasts; a worker's failover; first reads | Up to 2994ad41, and not repeated | [hardware-heralds.md](hardware-heralds.md), [planner-hardware.md](planner-hardware.md), [forecasts.md](forecasts.md), [manual-figures.md](manual-figures.md), [long-history.md](long-history.md) |

## Not measured

The main job with AVX-512, whose target is a gain of 2. The main job's speed with 1,000 real workers. 2,000 simulated workers, and an agent's memory over 30 minutes, after the last changes of the hosts.
The planner's benchmarks `random`, `purification` and `fidelity`.
