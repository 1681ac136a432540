# Figures from the manual, before its rewrite for 0.5.0

The manual had these measurements on its topic pages. Those that name no release were made while 0.5.0 was being developed.
They were not repeated for this entry. The manual's performance page has the current figures.

## Thresholds of the generators

`python -m benchmarks.analysis.generators thresholds` runs the uncut memories. A threshold is where two distances have equal X plus Z
rates over d rounds, by interpolation between two noise values. *Uniform* noise is the standard model plus idle noise p. The published values are as the Error Correction Zoo
lists them, for other schedules, decoders and details of the noise, so they check the scale only.

| Code and noise | Measured | Published |
|---|---|---|
| Toric, distances 5 and 9, uniform | 0.72% | 0.57% for the planar code (arXiv:1208.0928) |
| Color, 5 and 7, uniform | 0.34% | 0.2% to 0.46% (arXiv:1911.00355, 2404.07482) |
| [[144,12,12]], uniform: where the rate per round is 12p | 0.65% | About 0.7% (arXiv:2308.07915) |
| Honeycomb, 4 and 8, standard | 0.86% | 1.2% to 1.3% for the non-CSS code under EM3 noise, in which one p covers a result and its qubits (arXiv:2202.11829) |
| Rotated surface, 5 and 9, SI1000 | 0.51% | None compared |

## Timelike distance with alternating rounds

These are default cuts of a lattice surgery at distance 7 and noise 0.002 (`python -m benchmarks.analysis.generators timelike`).
Without alternation, the timelike distance equals `rounds` in all of them.

| QPUs | Timelike distance at 3, 4, 5 and 7 rounds | The result's errors, relative to those without alternation |
|---|---|---|
| 1 | 3, 4, 5, 7 | 1.08 to 1.13 |
| 5 | 3, 4, 5, 6 | 1.00 to 1.57 |
| 6 | 3, 4, 5, 6 | 0.94 to 1.25 |

## Correlation between configurations with one timeline

`python -m benchmarks.throughput.timeline_correlation` measures this on surface-code memories, to about 0.001.
A single figure is the mean of both bases:

| Noise | Distance, rounds | Error rate | Correlation within a basis | Between X and Z |
|---|---|---|---|---|
| Defaults, circuit noise 0.001 | 3 to 9 | 0.0003 to 0.015 | -0.001 to 0.000 | -0.001 to 0.000 |
| Only waiting, T1 = T2 = 0.1 s | 3, 1 | 0.085 | 0.047 | 0.034 |
| Only waiting, T1 = T2 = 1 s | 3, 1 | 0.002 | 0.003 | 0.003 |
| Only waiting, T1 = T2 = 1 s | 5, 5 | 0.10 | 0.012 | 0.014 |
| Only waiting, T1 = T2 = 2 s | 9, 9 | 0.064 | 0.006 | 0.005 |

## Attempt dephasing

Sampling a reference shot took twice as long with `attempt_dephasing = 1e-6`, and 3.5 times as long with 1e-5.

## The planner's prediction

It misorders 1 to 4% of the pairs of cuts whose rates differ by over 1.3 to 1.5 times, at times by a factor of 4. It can be 20 times too low below fidelity 0.9.
With noisy links, the default cut can have 30 times fewer errors than straight seams.
The order of a layer's gates moves the prediction by 5%, and by 30% with `state` on full QPUs.

| [Measured on](bugs/estimates/prediction-too-high.md) | Prediction over rate |
|---|---|
| About 700 plans up to distance 31, at noise 0.0001 to 0.002 | 1/8 to 20, typically within a factor of 2 |
| Distances 3 to 7, at noise down to 1e-9 beside pairs of fidelity 0.9 to 0.995 | 1/80 to 50 |
| Distances 21 to 45 with 5 to 20 rounds, at noise 0.001 to 0.004 | 4 to 1,000 |

## Correlated matching

The table has errors and CPU microseconds a shot on the same shots, under the baseline plan at noise 0.001, on a busy AMD EPYC with AVX2
(`python -m benchmarks.decoding.correlated`, with 16,384 shots at distance 11 and 8,192 above). Where PyMatching stopped early, the errors of
`matching-correlated` in its shots are in brackets.

| Circuit, link fidelity | `matching` | `matching-correlated` | `pymatching-correlated` |
|---|---|---|---|
| Memory of distance 11, 0.92 | 469, 4.0 us | 233, 11 us | 273, 210 us |
| Memory of distance 21, 0.93 | 189, 30 us | 23, 84 us | 41, 3,700 us |
| Reference circuit, 0.93 | 1,687, 350 us | 189, 830 us | 47 (37), 58,000 us |
| Reference circuit, 0.95 | 28, 157 us | 1, 455 us | 0 (0), 37,000 us |
| Reference circuit, 0.99 | 0, 32 us | 0, 194 us | 0 (0), 9,500 us |
| Lattice surgery of distance 11, 0.95 | 581, 13 us | 140, 43 us | 181, 1,600 us |
| Erasure 0.015 at distance 11, 0.95 | 7,129, 12 us | 154, 23 us | 338, 940 us |
| Erasure 0.015 at distance 21, 0.95 | 4,110, 127 us | 39, 208 us | 92 (15), 17,000 us |

With the default plan on 64 QPUs at fidelity 0.95, 1,000,000 reference shots had 27 errors. The estimate was 2.4e-5 (1.9e-5 to 3.2e-5), and took 400 core-seconds.
On 40 QPUs at 0.99, the rate is about 3e-13, and an estimate takes about 1.5 core-hours, extrapolated from its first 16 runs.

## Other decoders

On small memories, lattice surgeries and honeycomb codes, `matching` has 1.1 to 3.4 times the errors of `bp-ensemble`, which takes up to 300 times as long.
Where three or fewer edges are a logical error, `pymatching-correlated` has up to 9 times fewer errors than sinter's decoder of this name.
If most pairs of a link are erased, `bplsd`, `relay-bp` and `tesseract` make up to 4 times the errors of `matching`.

The table has CPU milliseconds a shot, measured on release 0.2.0 on busy 8-vCPU AMD EPYC machines
(`python -m benchmarks.decoding.hypergraph_decoders run`, noise 0.003 to 0.005). That command also compares every decoder's errors with
those of `auto` on the same shots.

| Circuit | `auto` | `bposd` | `bposd`, connected |
|---|---|---|---|
| [[144,12,12]] | 6.4 | 20,000 | 510, on a Xeon |
| Transversal CNOT, distance 9 | 0.84 | 160 | 41 |
| Color code, distance 9 | 0.21 | 120 | 7.4 |

## Decoders at low noise

The table has the errors of `auto` in 1,000,000 shots at noise 0.0005, cut over three QPUs. In brackets are those that Tesseract
avoids, estimated from up to 20 of them
(`python -m benchmarks.decoding.error_floor rates --noise 0.0005 --shots 1000000 --checks 20 --qpus 3 --seed 2`).

| Circuit | Decoder | Distances | Errors |
|---|---|---|---|
| Transversal CNOT | `bp-ensemble` | 5, 7, 9 | 89 (18), 5 (4), 0 |
| Color code | `bp-ensemble` | 5, 7, 9, 13 | 205 (0), 18 (5), 2 (2), 0 |
| Bicycle codes | `bp-ensemble` | 6, 10, 12 | 67 (50), 0, 0 |
| Surface code, Y noise | `bp-ensemble` | 3, 5, 7 | 1,041 (0), 38 (4), 4 (1) |
| Lattice surgery | `matching` | 3, 5, 7 | 2,877 (719), 226 (147), 14 (12) |
| Honeycomb code | `matching` | 3, 4, 6 | 431 (194), 36 (20), 0 |

`error_floor faults --qpus 3 --shots 10000 --checks 10` decodes every single fault and random pairs of nearby faults. In these families, `bp-ensemble`
corrects all that Tesseract corrects, as far as checked. `matching` misses some such pairs below distance 5, and 1 of 10,000 in the lattice surgery of distance 5.

## Published circuits

Shalby et al. (arXiv:2503.04968) publish surface codes with a teleported seam in
`QEC-pages/Modular-Surface-code-simulations`. Cut over four QPUs on an ideal network, those with noise 0.003436 and ten times that on
the seam give these rates and standard errors
(`python -m benchmarks.analysis.published CIRCUIT_DIRECTORY counts.csv --remote-gates gate`):

| Distance | qpunet | Published |
|---|---|---|
| 3 | 0.0689 ± 0.0003 | 0.0679 ± 0.0012 |
| 5 | 0.0526 ± 0.0002 | 0.0543 ± 0.0010 |
| 7 | 0.0364 ± 0.0002 | 0.0361 ± 0.0006 |

## Estimates

A run took 2 to 10 s in the reference sweep. With `bp-ensemble` on a bicycle code of distance 12, the pilot took 2.5 minutes and a run one minute.

With `python -m benchmarks.estimation.estimator` and the arguments below, on a fully loaded 32-core virtual machine. The
reference sweep has the cost at distance 31.

| Cases | Arguments | Result |
|---|---|---|
| 17 exact rates down to 1e-15: short chains, ties, long waits, enumerated circuits | `exact --seed 71001 --indices 0:17` | Mean ratio 1.002. All intervals cover the rate. |
| 10 small codes with random rare faults, enumerated | `hyperedges --seed 90004 --indices 0:10` | Mean ratio 0.999. All intervals cover the rate. |
| 12 hidden color codes, toric codes and transversal CNOTs, with every pair of faults decoded | `pairs --seed 90003 --indices 0:12` | Ratios of 0.99 to 1.06. All intervals cover the rate. |

These samples are too small to show a coverage of 95%. The [journal](bugs/estimates/estimate-coverage.md) has larger ones, from before the last fixes for rare waits.
It also has the suite `chains`, of rare hyperedges and hidden second codes, in which 3 of 11 intervals missed the reference.
That reference samples each number of faults separately, leaves out the numbers that rarely fail, and has a standard error of up to 37%.

## `solve`

With `python -m benchmarks.analysis.solve`:

| Arguments | Result |
|---|---|
| `cost` | The fidelity for 1e-9 at distance 11 on 6 QPUs, in X plus Z, took 134 core-seconds on release 0.3. |
| `coverage --seed 2 --count 20` | The 10 cases that ended within 5 minutes on one core all cover the closed form of a majority vote, along fidelity, T2 and noise. |

## Scheduling

`python -m benchmarks.cluster.many_workers --periods 5 --workers N` runs three real hosts under simulated workers of 8 cores, which offer a shot every
100 us a core. 40 users keep 12,000 reference configurations queued. The machine is an AMD EPYC with 32 vCPUs, and the rows for 500 and 2,000 are the fifth minute of one run.

| Workers | Cores in use | In audits | Committed shots a second | Read, p99 | Submission, p99 | Largest agent | Elections |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 500 | 99.9% | 8.8% | 38 million | 1.1 s | 1.5 s | 816 MiB | 0 |
| 1,000, in the fourth minute of three newer runs | 86%, 86%, 76% | 6%, 9%, 6% | 46, 67, 54 million | 1.4, 1.6, 3.2 s | 1.9, 2.3, 3.5 s | 1,282, 1,165, 1,203 MiB | 0 |
| 2,000 | 31% | 5.9% | 35 million | 4.6 s | 8.5 s | 1,706 MiB | 0 |

Three hosts thus keep about 6,000 such cores busy. That **misses** the target of 8,000, and reads and submissions miss theirs of 0.2 and 1 s.
The [journal](leases-at-scale.md) has the causes.

| Command | Result |
|---|---|
| `python -m benchmarks.cluster.virtual_sweep` | On a virtual clock, 125 simulated workers of 8 cores end a sweep of 300 reference configurations in 92 to 99 s, of which the shots need 59. |
| `python -m benchmarks.throughput.busy_workers` | On 16 full workers of 2 vCPUs, four reference jobs with a known plan had a first result after 28 s at the median, and 42 s at most. That **misses** the target of 15 s. Small and new jobs [miss theirs too](preemption.md#with-audits), on a busy machine. |
| `python benchmarks/traffic/forecasts.py --seed 21 --rounds 2 --timeout 260`, and `--seed 22` | On 8 CPUs of a shared machine, 72% and 82% of a new cluster's expected finishes were within a factor of 1.5, and 71% and 92% in the second round. Of the dry runs, 31% to 50% were. That **misses** the target of 90%. See [all runs](forecasts.md#bias-on-a-quiet-machine). |
| `python benchmarks/traffic/long_units.py` | In release 0.3, on 4 busy cores, a sweep of 5.2 s took 10.5 s beside another user's `bposd` batches of 65,536 shots. |

## Workers

These two ran on a busy 32-core AMD EPYC machine.

| Command after `python -m benchmarks.cluster.` | Figure | Value |
|---|---|---|
| `worker_failover --trials 16` | The longest time between one worker's commits, when its host or the leader is killed or paused | 1.3 to 2.7 s |
| `virtual_cluster --workers 200 --periods 8 --costs 100e-6 50e-6 13.8 4.9 4.9` | Audits of a backlog of reference configurations, with simulated workers. With plans of 8.7 s instead of 4.9 s, they take 10.6%. | 8.0% of the workers, and 0.6 host cores |

`python -m benchmarks.cluster.one_worker` measured one worker of release 0.3 on one core of a busy AMD EPYC machine, with compiled kernels.
That release had no audits.

| Figure | Value |
|---|---|
| From the start to the first commit of a small job | 6 to 10 s |
| The same for a new configuration of the reference sweep, with its planning | 43 s |
| From SIGTERM to the exit | 0.5 to 1 s |
| Use of the core with 80 ms round trips | 94 to 100%, and 88% if each configuration takes only 0.1 s |
| Memory | 300 to 400 MiB for small circuits, and 1.3 GiB while sampling the reference circuit |

## Shared timelines

`python -m benchmarks.throughput.shared_links` gives the link time of a distance-31 memory on 52 QPUs. These are medians in
CPU microseconds for each shot and configuration, measured on release 0.3 on a busy Zen 5 machine:

| Plan | Alone | In a group of ten |
|---|---|---|
| Baseline | 55 | 11 |
| With prefetching | 73 | 17 |
| On a grid | 105 | 33 |

## Fault campaigns and failover

The replication simulation had no violation in 20,000 schedules on release 0.3, and in 1,000,000 on 0.2.

The test suite runs a part of the scenarios, in `tests/faults/`. The next two results are of release 0.3, and say nothing about the changes in 0.4.

**The campaign** of release 0.3 (f6415b7), with `--clusters 10` on a shared 32-core AMD EPYC machine, took 13 minutes: 1,385 faults,
2,338 sweeps and 144,393 replies in its 32 scenarios, with no violation. 30 of the faults hit workers. `partial-failures` was not among them.

**Five hosts** of release 0.3, with 4 cores and `--qpu-nodes 2 --qpus-per-node 1`, three workers and `observe`, each on its own machine:
549 sweeps, 19,106 replies and no violation. One, two and three hosts lost power and their unsynced writes, and all five
did twice. The workers lost power twice and were paused for 12 s, and the hosts were partitioned. Wiped and full disks
were last tested on separate machines with version 0.2.

**Failover.** `python -m faults run failover --seconds 110` times the next committed batch of one endless sweep after each
fault, which includes its wait for a share of the cluster's one core. These are seeds 1 to 3
on a 32-core AMD EPYC machine with a load average of about 90, where the worst cases **miss the 3 s target**. At about 45, the worst of 12 trials was 2.0 s.

| The leader | Trials | Medians, s | Worst, s |
|---|---|---|---|
| is killed | 10 | 0.88, 1.1, 2.5 | 2.1, 1.2, 4.7 |
| loses its etcd member | 10 | 1.2, 0.54, 0.85 | 4.2, 0.60, 1.1 |
| is paused with its nodes | 9 | 2.6, 2.2, 2.1 | 5.1, 3.1, 2.1 |

The other figures are single runs of version 0.2 on idle 8-core AMD EPYC virtual machines.

| Command after `python -m faults` | Measure | Result |
|---|---|---|
| `run rolling-restart --seconds 80` | A submission and a read as the leader stops: p50, worst of 8 | 0.99, 5.7 s |
| `run busy-user --seconds 30` | Another user's median read: alone, beside the watchers, beside the replays | 21, 20, 30 ms |
| `stragglers --seconds 40` | Reference batches a second, with 1 of 16 QPU nodes healthy, paused, 10 times slower, healthy | 1.77, 1.57, 1.73, 1.93 |
| | Longest time between commits | 1.6, 2.4, 1.3, 1.2 s |
| The same with `--distance 15` | Batches a second | 7.83, 7.60, 7.08, 7.55 |
| `storage --batch-size 1024` | A host's ledger for each finished reference configuration | 23,211 bytes |

A straggler leaves 89% to 98% of the first healthy phase's throughput, against a target of 90%.
