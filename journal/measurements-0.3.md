# Measurements of versions 0.3 and 0.4

The manual's four pages of figures as they stood at 2994ad41, before [one page](../docs/performance.md) replaced them.
Each section names its version. A few rows are from the development of 0.5.0.

## Benchmarks

These figures are for one machine. Scaling has those of clusters.

**Except for the first, the tables on this page were measured on releases 0.2 and 0.3, not on 0.4.** Without workers, 0.4 took 4 to 7% longer than 0.3.0 in the
median of [two comparisons](cost-of-0.4.md), and 12% in the worst pair of runs. Those precede its last fixes of the schedule.

### Against release 0.4

`python -m benchmarks.throughput.sweeps fifth --max-shots 196608` ran alternately on 0.4.0 and on edee62db, on the machine of the method below.
It covers 60 reference configurations, planning included. The gain is 1.33 between the medians and 1.28 in the worst pair. The target of 1.7 with AVX2 and 1,000,000 shots is **missed**.

| Version | Wall time, s | First result, s | Links, QPUs and decoders, median CPU us a shot | Errors |
|---|---|---|---|---|
| 0.4.0 | 138.6, 127.2, 115.2 | 16.1, 12.3, 11.3 | 35, 54, 159 | 1,766 |
| edee62db | 96.0, 97.0, 90.1 | 11.3, 11.2, 10.6 | 50, 31, 111 | 1,290 |

### Method

The machine is an otherwise idle VM with 32 vCPUs of an AMD EPYC (Zen 3, AVX2). After `make install`, version 0.2
(e535cc0) and version 0.3 (c8cd5bd) ran the same benchmark files alternately, three times each. `fifth` ran at 0ef5668,
on a second VM of the same type. Tables list every run in order, and a gain is the ratio of the medians.

The physical hosts had other tenants. In total, the vCPUs waited for them over 200 s in version 0.2's first run on
each VM, and 2 to 76 s in the other runs.

### Sweeps

`python -m benchmarks.throughput.sweeps NAME` starts a fresh local cluster with default settings and an empty plan cache.
It samples a surface code of distance 31 with 54 rounds on 52 QPUs. Wall times run from submission through the public
client to the last commit, planning included.

| Name | Configurations | Shots of each |
|---|---|---|
| `fifth --max-shots 393216` | 60: a fifth of the reference sweep, with fewer shots | 393,216 |
| `fidelities` | 10: both bases at five fidelities, which share timelines | 1,000,000 |
| `seeds` | The same 10 with different seeds, so that no timeline is shared | 1,000,000 |
| `single` | 1: X memory at fidelity 0.97 | 262,144 |

| Name | Version 0.2, s | Version 0.3, s | Gain | Target |
|---|---|---|---|---|
| `fifth` | 325.6, 310.3, 297.4 | 242.1, 230.7, 208.9 | 1.35 | 1.7 with 1,000,000 shots, **missed** |
| `fidelities` | 136.3, 117.0, 125.9 | 92.4, 84.5, 94.2 | 1.36 | 1.6, **missed** |
| `seeds` | 128.6, 115.5, 122.7 | 101.2, 108.7, 111.8 | 1.13 | 1.2, **missed** |
| `single` | 19.9, 19.0, 19.3 | 11.6, 11.4, 12.3 | 1.66 | See sinter |

The next table has the medians of version 0.3, with version 0.2 in parentheses. *Cores on shots* is the nodes' CPU time divided by the wall time.

| Name | First result, s | Links, CPU us a shot | QPUs | Decoders | Cores on shots |
|---|---|---|---|---|---|
| `fifth` | 12.7 (17.5) | 31 (140) | 57 (57) | 173 (175) | 26.4 (28.3) |
| `fidelities` | 10.9 (17.8) | 31 (127) | 50 (49) | 151 (158) | 25.5 (26.5) |
| `seeds` | 10.9 (17.1) | 113 (123) | 43 (49) | 148 (155) | 28.0 (26.6) |
| `single` | 9.2 (16.7) | 110 (114) | 51 (56) | 149 (149) | 7.1 (4.4) |

Most of the gain comes from shared timelines and faster planning. Decoding takes about two thirds of a shot where timelines are shared.

### Against sinter

sinter with PyMatching samples the exported circuit of `single` at 2,884 shots a second, with one worker on each core.
That is its steady rate in one run of 15 s, by `run_sinter` in `benchmarks/support/sinter_runs.py`. The circuit keeps
all detectors; sinter was about three times as fast [in version 0.2's comparison](measurements-0.2.md) without
those that cannot change a prediction.

**Extrapolated** to 262,144 shots, sinter takes 91 s, not counting its start-up of 29 s. Version 0.3 is 7.8 times as fast with
planning included, and version 0.2 is 4.7 times as fast. The target of 20 times is **missed**: it allows 4.5 s, and the
first result takes 9.2 s.

### The ledger

These use entries of the reference configuration's size, on a busy AMD EPYC. Commands are modules of `benchmarks.cluster`.

| Command | Result |
|---|---|
| `ledger throughput` | Three hosts on two cores commit 223 plans and 14,300 batches a second, without decoder models or a scheduler. |
| `ledger costs` | A plan takes 1 ms, a batch from a worker 0.15 ms, and a lease's sums 0.25 ms. |
| `ledger costs` | After a restart, 300 results take 0.16 s, or 0.45 s with details. A repeated read takes 6 or 27 ms. |
| `slow_links` | With 25 Mbit/s from each host, a submission of 3,900 given partitions takes 13 s. Other submissions take up to 0.7 s meanwhile. |

`ledger history` stores 500,000 configurations, which take 5.1 GB. These are single runs on 8 cores of a busy machine:

| Step | Result |
|---|---|
| A start verifies the ledger | 40 s of CPU time: 7 s at best, and 24 s on overloaded cores |
| Catching up on 48,000 configurations | About 10 s more |
| Refilling an empty disk | 78 s |
| An agent's memory | 403 MiB after reading 60,000 results |

### Commands

`python -m benchmarks.throughput.commands` times the README's study from process start to exit.

| Command | Version 0.2, s | Version 0.3, s | Gain | Target |
|---|---|---|---|---|
| `run`, empty plan cache | 8.19, 7.65, 7.21 | 5.15, 5.31, 5.63 | 1.44 | 2.5, **missed** |
| `plan`, empty plan cache | 4.94, 5.05, 4.62 | 3.97, 4.23, 4.29 | 1.17 | |
| `plan`, repeated | 5.27, 4.97, 4.59 | 0.56, 0.61, 0.61 | 8.1 | 4, met |
| `run` after `plan` | 9.53, 7.38, 7.07 | 3.99, 4.50, 4.47 | 1.65 | |
| `run` of a finished sweep | 7.79, 5.39, 5.71 | 0.67, 0.86, 0.73 | 7.8 | 4, met |
| `export` after `plan` | 3.37, 2.83, 2.88 | 1.46, 1.64, 1.62 | 1.78 | |
| `results` | 0.79, 0.57, 0.56 | 0.53, 0.55, 0.59 | None | |

### A new plan

`python -m benchmarks.planning.planner speed --cases 0 --workers 1 --threads N` plans the reference circuit and builds
its programs. Each row is one run of version 0.3.

| Threads | Wall time, s | CPU time, s | Peak memory, GiB | Target |
|---|---|---|---|---|
| 1 | 10.76 | 10.75 | 0.74 | 15 s of CPU time, met |
| 8 | 6.65 | 11.82 | 1.01 | 7 s of wall time, met |

`python -m benchmarks.throughput.preparation` times a machine's work for the reference circuit before its first shot. These are CPU seconds on
one thread of a heavily loaded machine, with both versions running at the same time. The target of half of 0.4's time is **missed**.

| Task | Version 0.4 | Version 0.5 |
|---|---|---|
| A new plan | 17.9, 18.8, 18.7, 15.9 | 17.9, 19.9, 18.6, 15.7 |
| The same search at fidelities 0.96 and 0.98 | 6.3, 5.3 | 4.0, 3.3 |
| The same at 0.99 | 7.4, 7.1, 7.5 | 6.6, 6.9, 6.5 |
| The first rebuild of a stored plan, given its decoder model | 3.4, 3.2, 3.6, 3.1 | 4.8, 4.4, 4.3, 4.2 |

The journal has the hardware limits of the [links](link-timeline.md), the [QPUs](frame-parts.md)
and the [matcher](matcher-tuning.md), and [version 0.2's figures](measurements-0.2.md) for the
benchmarks that were not repeated.

## Planner benchmarks

`python -m benchmarks.planning.planner NAME` checks one target of the planner. A rate is that of X plus Z
memory. It is sampled, or estimated (~) where sampling would see few errors. "Significant" means three standard deviations.
The *reference circuit* is a distance-31 surface code of 54 rounds. `--earlier COMMAND` adds another release's default
plan through its export. That puts waits at their means, which favours the earlier release by up to about 1.2 times.

| Name and options | Measured | Target |
|---|---|---|
| `reference --variants default --max-seconds 80 --max-errors 500` | 48 QPUs: 7.70 s a shot, rate 1.35e-3 ±7%. 64 QPUs: 6.91 s, 1.97e-3 ±6% | 9 s and 8 s |
| `alternation --cases 0 1 --max-seconds 60` | 48 QPUs: ~1.44e-4 ±13%. 64 QPUs: ~1.56e-4 ±28%. That is 9 and 13 times below the row above. | 10 times below release 0.2.0, which was not run |
| `regimes --seed 61093 --max-seconds 1 --max-errors 400` | **Missed** in the mean. The first 24 cases that finished: 1.07 times the best of 17 restricted options, and at most 1.40 times | 1.05 over 100 cases, never significantly above 1.3 |
| `hardware --seed 70113 --case-count 35 --max-seconds 1 --max-errors 600` | The 34 cases that finished, each with switches, racks, dephasing, erasure, a deadline, failures or raw pairs: 0.99 times the best of 17 restricted options, and at most 1.16 times | 1.3 in each case |
| `sweep --cases 0 5 10 15 20 --variants default --max-seconds 50 --max-errors 200` | **Missed**: at fidelity 0.95, 1.15 ±0.06 times below release 0.4, from 0.98 on 40 QPUs to 1.35 on 46 | 1.3 times |
| `shuffle --seed 4100` | `predicted_error_rate` of ten shuffles lies within 1.05 times. Not sampled. | 1.2 |
| `state-shuffle --seed 4100` | **Missed**: likewise 1.30 times, for `graph` with `state` on 40 QPUs | 1.2 |
| `phased --seed 52917 --case-count 10` | At most 1.04 times the pairs of moving whole patches; never above the static cut | 1.5 times |
| `ebits` | Distances 7 and 11: 97 and 330 pairs. Reference circuit: 19,384, **missed** | 97, 330, 19,000 |
| `ebits --circuit FILE:QPUS:SLOTS:TARGET` | 64 qubits in random layers on 4 x 17: 733. 96 qubits in four phases on 4 x 26: 192 | 790, 196 |

Every row but `hardware` was measured on an earlier planner. `reference`, `alternation` and `shuffle` use the default link and QPU values, so T2 is 10 s.
`regimes` spans fidelities 0.75 to 0.999, fast and slow links, tight and roomy QPUs, and up to one QPU for four qubits. `shuffle` permutes the qubit indices, and with them the order of the
gates within each layer. The reference sweep compares the default plan with five others.

These benchmarks have no result for release 0.4:

| Name | Target |
|---|---|
| `random` | The default has at most 1.10 times the rate of the best other option in geometric mean, and 1.0 times with `effort = 10`. It is significantly above 1.25 times in at most 10% of the cases, and never above 2 times. |
| `purification` | `auto` is within 1.25 times of the better of 0 and 1 rounds in 90% of the cases. |
| `fidelity` | The rate never rises significantly as the fidelity improves. |
| `alternation --cases 2` | Compiled to CZ and shuffled, the reference circuit is 100 times below release 0.1. |

`random` draws surface, toric, colour, honeycomb and bicycle codes, lattice surgery and transversal gates on all
topologies. It compares the default with 15 fixed or restricted options, and with a rerun from the default's own partition.

### Planning time

`speed --workers 1` times a new plan with its programs, decoder model and summary. These are single runs of release 0.3 on a 32-core
EPYC VM under a load of about 40. `--threads N` gives each plan several threads, with the same result.

| Circuit | CPU seconds | GiB | Target |
|---|---|---|---|
| Reference circuit, 48 and 64 QPUs | 18.2 and 16.2 | 0.8 | 15 s, met on an idle machine |
| 200,000 random gates | 35, **missed** | 1.5 | 20 s |
| Distance 99, 1,000 QPUs | 232 | 5.0 | 300 s and 8 GiB |

## Scaling

**Except for the first section, this page was measured on release 0.3.** Workers now also pay for audits, which those figures omit.

Each figure is from one run through the public client, with compiled kernels. Commands are modules of `benchmarks`, for
`python -m`. Unless stated otherwise, the machines are virtual, with AMD EPYC (Zen 5) vCPUs and 4 GiB a core. Their
speeds differ by up to a factor of 2, and their network is a tunnel that uses their cores.
The [journal](real-machines.md) explains each miss.

| Command | Purpose |
|---|---|
| `cluster.record_worker worker.toml` | Runs a worker, and records its CPU time. |
| `cluster.record_cluster sweep\|backlog\|probe` | Submits work to a running cluster, and records what clients see. |
| `cluster.summarize_records` | Prints the figures of a period of those records. |
| `cluster.time_table` | Prints where one sweep's time went, by phase. |
| `cluster.check_digests` | Computes recorded batches again, without a cluster. |

*Efficiency* is the CPU time of committed batches, as a fraction of all computing cores' time.

### One sweep on 1,000 cores

`cluster.record_cluster sweep examples/reference_sweep.toml` ran the reference sweep on a new cluster of 3 hosts with
`--cores 0` and 125 workers of 8 Zen 4 vCPUs, with audits, at commit 08aef21a.

| Figure | Value |
|---|--:|
| Submission to the first commit | 25 s |
| To the last commit | 122 s |
| Configurations an hour | 8,800 |
| CPU time a shot: links, QPUs, decoders | 56, 28 and 109 us |
| Efficiency | 47% |
| The leader's agent | 0.45 cores |

So many cores idle during the searches and the last audits: the [journal](where-the-time-goes.md) has each phase.
To size a cluster, allow one core-hour for 13 reference configurations, audits included. Shot data stays inside each machine, so 1 Gbit/s is enough.

### 1,000 machines

`cluster.record_cluster backlog examples/reference_sweep.toml` queues 48 reference sweeps of 40 users, each with its own
seed. The busiest user has five. Users read progress 10 times a second, with Zipf weights, and results 3 times. Workers
have one core, and the three hosts do not compute.

| Workers | Period after their start | Shots a second a core | Efficiency | Leader, cores | Progress request, p99 |
|---|---|--:|--:|--:|--:|
| 16 | 590 to 710 s | 4,714 | 88% | 0.11 | 0.06 s |
| 16, with 80 ms round trips and 1% loss | 590 to 710 s | 4,192 | 83% | 0.16 | 0.06 s |
| 16, living 2 minutes on average | 590 to 710 s | 2,496 | 72% | 0.14 | 0.08 s |
| 100 | 210 to 270 s | 5,063 | 79% | | |
| 996 | 320 to 425 s | 3,913 | 84% | 0.68 | 1.8 s |

The last row is commit d39762a, with hosts of 4 cores. The others are d155ac4, which compiles more slowly. The rows ran
different parts of the sweeps, whose shots differ in cost, so compare both columns. Sixteen workers need 10 minutes to
compile for 40 users, and reach only 60% over their first 12. The network's packets held up to 60,000 bytes, which makes loss cheaper than usual.

| Target | Result |
|---|---|
| 996 workers give 90% of the throughput a core of 16 | **Missed** in shots, at 83%. Efficiency is 95% of theirs. |
| A slow network leaves 90% | **Missed** in shots, at 89%. Efficiency is 93%. |
| Workers that live 2 minutes leave 80% | **Missed**: efficiency is 81%, or 76% after allowing for fewer shared timelines. Shots are 53%, of costlier configurations. |
| Digests equal one machine's | All 81 recomputed batches of 32 random configurations are equal. |
| All compute within 60 s | All 996 held a lease after 15 s. They began a batch after 23 s at the median, and 55 s at most. |
| One worker commits within 15 s | 14.9 s for a planned reference configuration, and 13 s for a new one of distance 11. **Missed** for a new reference configuration: 41 s. |
| Reads within 200 ms, p99 | **Missed** with 996 workers: 1.8 s for progress, and 4.6 s for the results of 300 configurations. The medians are 0.11 and 0.32 s. |
| 897 workers lose power: no request fails, and commits pause for at most 2 s | None failed. No host went more than 1.8 s without a commit. |
| Their work runs elsewhere within 10 s | **Missed**. It was queued again within 8 s, but the other workers were full. One configuration's lost batches took 35 to 65 s. |
| Without workers, the hosts finish | Three computing hosts finished a sweep whose 10 workers were killed at 59%. |

### Backlogs

`traffic.load --client-file client.toml --cores 32 --topology grid --seconds 120 --warm-up-seconds 120` queues 12,000
configurations of 40 users, and adds uneven traffic. It ran on 3 hosts and 16 workers of 2 cores, and the leader was killed.

| Wait | Count | Median | p99 | Target for p99 |
|---|--:|--:|--:|--:|
| First result of a small job | 133 | 2.9 s | 6.4 s, **missed** | 3 s |
| The same, for a user with a backlog | 63 | 3.0 s | 7.7 s, **missed** | 3 s |
| A reference configuration whose plan the cluster has | 19 | 37 s | 74 s, **missed** | 10 s |
| A new reference configuration | 22 | 63 s | 147 s, **missed** | 30 s |
| The same, for a user with a backlog | 7 | 57 s | 137 s, **missed** | 30 s |
| Submission of 300 configurations | 128 | 0.15 s | 0.39 s | 1 s |
| Their detailed results | 1,397 | 0.06 s | 0.19 s | 0.2 s |

Without `--client-file`, the benchmark starts a local cluster, and `--phases leader` kills its leader.

| Command | Result on a busy Xeon |
|---|---|
| `traffic.backlog --cores 3 --seconds 30` | With 47,176 sweeps queued, no election, and another user's first result within 4.3 s. |
| `traffic.top_up --distances 5 11 21 31 --cores 3` | 10% more shots cost 25%, 8.7%, 9.6% and 9.6% of the first run. A short last batch runs again. |
| `traffic.agent_memory` | With caches of 96 MiB, an agent's memory stays at 239 MiB from 134,000 to 220,000 configurations. |

## The reference sweep

[`examples/reference_sweep.toml`](../examples/reference_sweep.toml) cuts a distance-31 surface code (1,921 qubits,
54 rounds, noise 0.001, T2 = 60 s) in 300 ways, with 1,000,000 shots each. Most of its rates are too low for sampling, and need
estimates. Allow about 30 hours of CPU time, which is what release 0.3 needed for the shots and estimates.

```sh
qpunet submit examples/reference_sweep.toml
qpunet estimate SWEEP_ID
qpunet results SWEEP_ID --format json > results.json
python -m benchmarks.analysis.reference_table results.json > reference-sweep.csv
```

The CSV has each configuration's errors, estimate and outcome digest. Only the configurations below, on 52 QPUs, were measured on
version 0.4, at commit 81b3007. Engine 7 gives the same six plans and predictions, but a new run can have other shots.
The rates of earlier releases do not apply, because plans and waits have changed.

### Plans

These are `qpunet run`'s sampled rates of a shot, for the same file with `"network.qpu_count" = [52]`, `"link.fidelity" = [0.95]`,
`shots = 250_000` and `max_errors = 200`. They take about 25 minutes on one core.

| Partition | Remote gate | X | Z | X plus Z | Its 95% interval | Ebits | Duration |
|---|---|---|---|---|---|---|---|
| `auto` | `auto` | 6.0e-4 | 2.6e-4 | 8.6e-4 | 7.3e-4 to 1.0e-3 | 31,968 | 9.4 s |
| `auto` | `gate` | 9.6e-4 | 1.6e-4 | 1.1e-3 | 9.7e-4 to 1.3e-3 | 31,914 | 9.2 s |
| `auto` | `state` | 1.7e-3 | 1.6e-5 | 1.7e-3 | 1.5e-3 to 2.0e-3 | 40,014 | 11.6 s |
| `graph` | `auto` | 5.0e-4 | 4.0e-4 | 9.0e-4 | 7.7e-4 to 1.1e-3 | 33,189 | 9.5 s |
| `graph` | `gate` | 2.3e-3 | 4.5e-4 | 2.7e-3 | 2.4e-3 to 3.1e-3 | 30,564 | 9.4 s |
| `graph` | `state` | 1.4e-3 | 1.5e-4 | 1.6e-3 | 1.4e-3 to 1.8e-3 | 41,457 | 12 s |

The default plan, in the first row, has the lowest X plus Z rate, and the fourth row is within sampling error of it. The plan with the fewest ebits, `graph` with
`gate`, has 3 times its errors.

### Fidelities

These are estimates of the default plan's rate of a shot, each with a 95% interval of at most a factor of 1.3 on each side
(`python -m benchmarks.estimation.estimator reference --indices 65:90:12` for X, and `215:240:12` for Z).
CPU times are those of release 0.4 or earlier on a loaded AMD EPYC virtual machine. Other estimates of the sweep are now 1.4 to 1.8 times as fast.

| Link fidelity | X | Z | Runs of X and Z | CPU seconds of X and Z |
|---|---|---|---|---|
| 0.95 | 6.1e-4 | 2.2e-4 | 23, 15 | 188, 62 |
| 0.97 | 2.9e-7 | 5.7e-8 | 15, 31 | 178, 347 |
| 0.99 | 1.7e-11 | 2.0e-12 | 18, 12 | 317, 216 |

Both estimates at 0.95 agree with the sampled rates above. Each 0.02 of fidelity divides the X plus Z rate by over 2,000.
