# Measurements of version 0.1

The benchmark and scaling figures of commit 21da57e, including runs on 128 hosts that were not repeated.

## Benchmarks

### Method

| Machine | Hardware |
|---|---|
| Zen 3 | Virtual machine: 32 vCPUs of an AMD EPYC (Zen 3, AVX2), 125 GiB, no other load |
| Zen 5 | Virtual machine of the same size (Zen 5, AVX-512), with some other load |

Each command runs in a checkout after `qpunet setup`, which compiles the kernels. It starts a fresh
local cluster with default settings: three agents, etcd and one QPU per node. Wall times run from
submission through the public client to the last commit, and include planning and compilation of
the circuits. Memory is the peak sum of the proportional set sizes (PSS) of all cluster processes,
sampled every 2 s. Times in us are CPU time per shot with all cores busy.

sinter runs PyMatching on the exported circuits, with one pinned worker per core. "Pruned" gives it
the same circuits without the detectors that cannot change a prediction. **sinter's times are
extrapolated**: its start-up, plus the shots at its median steady-state rate after 4 s of warm-up.
Exporting and pruning are not counted. Both sides run a sweep's configurations at once, so a
configuration's time is its share of the wall time, by CPU time.

The main job was measured at commit d4f90d5. All other figures on this page are from the earlier commit
524daa7, whose planner chose other plans.

### Main job

```
python -m benchmarks.throughput.main_job --sinter-seconds 15
```

The reference circuit is a distance-31 surface code with 54 rounds, 1,921 qubits and 200,880 CX
gates. The main job runs it in 18 configurations of 1,000,000 shots. Three runs of commit d4f90d5 on Zen 3:

| Run | Wall time | First commit | Peak memory | Against sinter: total, geometric mean, minimum | Against pruned sinter |
|---|--:|--:|--:|---|---|
| 1 | 286 s | 5.3 s | 14.8 GiB | 24.7, 20.6, 9.8 | 7.5, 6.3, 2.5 |
| 2 | 265 s | 5.0 s | 15.0 GiB | 26.7, 22.3, 10.8 | 8.1, 6.8, 2.6 |
| 3, the median | 269 s | 5.0 s | 14.2 GiB | 26.2, 21.7, 10.2 | 7.9, 6.6, 2.4 |

| | Wall time | Of which start-up | Configurations per hour |
|---|--:|--:|--:|
| sinter, extrapolated | 7,052 s | 35 s | 9.2 |
| sinter, pruned, extrapolated | 2,134 s | 16 s | 30.4 |

sinter ran once, and all three runs use its figures (`--sinter-file`). Each cluster ran the distance-5
checks below before the timed sweep. The median run completes 241 configurations an hour and keeps the
cores 97% busy. Compilation, agents and etcd take 2.1% of its CPU time. The next table is from that run.

Link fidelity is 0.99 on 40 QPUs, 0.97 on 52 and 0.95 on 64. `gate` is a graph partition with
unpacked gate teleportation (`--plans baseline`). Bytes and messages are per shot, between all nodes.

| Basis, QPUs, plan | Error rate | Link, us | QPU, us | Decoder, us | Bytes | Messages | sinter, us | Ratio | Ratio, pruned |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| X, 40, gate | 0 | 138 | 51 | 95 | 21,029 | 0.07 | 3,038 | 10.2 | 5.7 |
| X, 40, state | 6.0e-6 | 234 | 66 | 185 | 28,698 | 0.10 | 8,451 | 16.7 | 6.1 |
| X, 40, auto | 0 | 111 | 45 | 77 | 20,035 | 0.07 | 3,387 | 13.9 | 5.4 |
| X, 52, gate | 7.0e-6 | 135 | 51 | 165 | 22,813 | 0.10 | 6,825 | 18.6 | 10.9 |
| X, 52, state | 3.6e-5 | 191 | 69 | 268 | 27,924 | 0.13 | 16,803 | 30.4 | 8.1 |
| X, 52, auto | 7.0e-6 | 126 | 51 | 158 | 21,878 | 0.09 | 7,380 | 21.1 | 10.2 |
| X, 64, gate | 1.7e-2 | 156 | 55 | 421 | 24,652 | 0.14 | 21,055 | 31.9 | 9.4 |
| X, 64, state | 1.7e-2 | 194 | 75 | 656 | 29,839 | 0.17 | 31,937 | 33.0 | 11.2 |
| X, 64, auto | 1.3e-2 | 148 | 56 | 441 | 23,745 | 0.14 | 16,181 | 24.0 | 9.7 |
| Z, 40, gate | 0 | 126 | 50 | 56 | 21,029 | 0.06 | 3,267 | 13.5 | 3.2 |
| Z, 40, state | 0 | 327 | 67 | 71 | 28,367 | 0.08 | 6,640 | 13.6 | 2.4 |
| Z, 40, auto | 0 | 123 | 50 | 58 | 20,035 | 0.06 | 2,855 | 11.8 | 3.5 |
| Z, 52, gate | 0 | 141 | 54 | 127 | 22,813 | 0.09 | 7,953 | 23.6 | 5.2 |
| Z, 52, state | 0 | 201 | 75 | 169 | 27,925 | 0.13 | 12,253 | 26.4 | 4.8 |
| Z, 52, auto | 0 | 129 | 53 | 124 | 21,876 | 0.09 | 7,818 | 24.5 | 6.7 |
| Z, 64, gate | 1.5e-3 | 161 | 57 | 299 | 24,652 | 0.13 | 17,722 | 32.8 | 7.9 |
| Z, 64, state | 2.2e-4 | 186 | 73 | 387 | 29,839 | 0.16 | 26,100 | 38.6 | 10.2 |
| Z, 64, auto | 2.2e-4 | 181 | 71 | 370 | 29,839 | 0.15 | 24,883 | 38.3 | 9.4 |

Of the bytes, 6,600 are measurement records. The rest is link events and corrections in about equal
parts.

The command exits with code 1 if one of these checks fails. All three runs passed.

| Check | Tolerance, beyond sampling error | Result |
|---|---|---|
| Each configuration's detection events per shot, against Stim's sampler | 0.2% | All 18 differ by at most 0.07%. |
| Each configuration's error rate, against sinter | 25%, because an export has mean waits | The three of X on 64 QPUs are consistent with pruned sinter, and one of them with sinter. The other verdicts are `too few errors`: sinter had under 30. |
| Four distance-5 plans on links that always herald, for which the export is exact, with `pymatching-correlated` on both sides | None | Consistent. The closest to failing is X, gate: 16,265 errors in 1,000,000 shots, against sinter's 15,547, 15,787 and 15,932. |
| The same plans with the default decoder, against `pymatching` | 10%, because they break ties differently | Consistent. Z, gate has 7,291 errors, 7% to 8% fewer than sinter. |

#### Against the `baseline` commit

```
python -m benchmarks.throughput.main_job --shots 131072 --qpu-counts 52 --plans baseline --no-sinter
```

The commit tagged `baseline` is the first that ran the main job. It decodes with PyMatching on the
pruned graph. Two configurations on Zen 3, in three alternating runs of each commit:

| Commit | Wall time, s | First commit, s | Nodes' CPU time, s | Peak memory, GiB |
|---|---|---|---|---|
| `baseline` | 34.8, 38.8, 40.4 | 10.4, 11.8, 10.9 | 931, 1,015, 1,118 | 12.6, 11.7, 12.3 |
| 524daa7 | 7.8, 8.5, 8.7 | 5.7, 6.2, 5.8 | 109, 112, 121 | 8.7, 8.1, 8.5 |
| Ratio of medians | 4.6 | 1.9 | 9.1 | 1.4 |

Start-up is over half of these short runs. In longer ones the wall-time ratio tends to that of the
CPU times.

#### One configuration

```
python -m benchmarks.throughput.main_job --bases x --qpu-counts 64 --plans auto --no-sinter
```

At commit 524daa7, 1,000,000 shots on 64 QPU processes take 37 s and 9.6 GiB on Zen 3, in one run, with a
plan of 32,558 ebits a shot.

### Small codes

```
python -m benchmarks.throughput.small_codes --sinter-seconds 6
```

Ratios at 10^8 shots a distance, at commit 524daa7 on Zen 3, in one run.

| Against, extrapolated | Distance 3 | 5 | 7 | 9 | 11 | Total |
|---|--:|--:|--:|--:|--:|--:|
| sinter | 1.9 | 3.2 | 4.7 | 4.5 | 5.2 | 4.8 |
| sinter, pruned | 1.6 | 2.4 | 2.9 | 2.9 | 3.3 | 3.1 |

### Sampling and QPUs per node

```
python -m benchmarks.throughput.packing --decoder none
```

X, 64, gate with 1,000,000 shots, in single runs of commit 524daa7. Stim's `ptb64` samples the export,
without per-shot timing or sockets.

| QPUs per node | 1 | 2 | 4 | 16 | 64 | Stim |
|---|--:|--:|--:|--:|--:|--:|
| Zen 3, us | 371 | 355 | | | | 174 |
| Zen 5, us | 261 | 258 | 285 | 298 | 317 | 241 |
| Zen 5, GiB | 12.9 | 13.3 | 12.9 | 21.7 | 34.0 | |

With decoding (`--plan baseline --qpus-per-node 1 4 64`, Zen 5, single runs), one QPU per node takes 12%
longer than the best packing.

| QPUs per node | 1 | 4 | 64 |
|---|--:|--:|--:|
| Wall time, s | 40.1 | 35.7 | 46.8 |
| All nodes, us | 952 | 893 | 917 |
| Peak memory, GiB | 11.1 | 11.7 | 36.2 |

### Latency

```
python -m benchmarks.throughput.first_result
```

| On an idle cluster, commit 524daa7 | Zen 3 | Zen 5, 3 trials |
|---|---|---|
| First commit, new distance-5 configuration | 0.67 to 0.95 s, 7 trials | 0.98 to 1.12 s |
| First commit, new reference configuration | 14 s, in the 37 s run above | 17 to 22 s |
| `qpunet --help`, median of 10 | 0.12 s | 0.25 s |

### Missed targets

At commit 524daa7:

- Sampling should cost at most Stim's CPU time, and half of it with the best packing. It costs 2.1
  times as much on Zen 3 and 1.1 times on Zen 5, and packing gains under 5%.
- Distance 3 should be 2 times faster than sinter, and is 1.9 times.
- A distance-5 result should come within 1 s. On Zen 5 the median is 1.04 s.

### Roofline

The configuration is X, 64, gate at commit 524daa7 on Zen 3; the [main job](#main-job) has its current
times. The bounds are estimates from operation counts, for an assumed 3 GHz core, and leave out branch
mispredictions.

| Stage | Work per shot | Limit | Bound, us | Measured, us |
|---|---|---|--:|--:|
| Link timeline | 34,776 pairs, each with a 64-bit draw and a 9-term logarithm; 28,000 idle groups | Multiplier and AVX2 units: 2.6 cycles a pair for the draw and logarithm alone | 30 | 250 |
| Frames | About 300 operations on 512-byte rows, and 340 noise sites | L2 bandwidth: 450 KB at 32 bytes a cycle | 5 | 64 |
| Transport | 24.6 KB, copied twice | Memory: 10 GB/s a core | 5 | In the other rows |
| Readout | 6.6 KB of records to 13 KB of syndromes and defects | Memory: 10 GB/s a core | 2 | In the next row |
| Matcher | 2,832 defects | One cache line of neighbours a defect: 20 ns | 57 | 526 |
| Total | | | 99 | 839 |

The journal says what fills each gap: link timeline,
frames, transport,
readout and matcher.

### Other figures

| Page | Figures |
|---|---|
| Matcher | The decoder alone against PyMatching, and its exactness |
| Decoders | Published circuits, cut over 4 QPUs, against their published rates |
| Planner | Plan quality and planning time |
| Fault testing | Failover and latency under faults |
| Scaling | Several machines, and 1,024 nodes or forty users on one |
| Reference sweep | 300 configurations on 128 hosts |

## Scaling

Figures from up to 128 virtual machines with 8 AMD EPYC vCPUs and 32 GiB each, one host a machine, at default
settings: 16 QPU, 8 link and 8 decoder nodes a host. Their network runs through tunnels that use the
machines' own cores, and processors differ by a factor of two. Each figure is from one run, timed through
the public client on a further machine.

### Throughput

```sh
python -m benchmarks.cluster.several_hosts run --shots 655360 --first-host I --output single-I.json  # each machine alone
python -m benchmarks.cluster.several_hosts run --shots 655360 --output run.json
python -m benchmarks.cluster.several_hosts efficiency run.json single-*.json
python -m benchmarks.cluster.several_hosts compare run.json single-*.json
```

The sweep has three distance-31 configurations on 52 QPUs for each host. Machines alone ran 25,100 to
61,700 shots a second, so efficiency divides a cluster's rate by the sum of its own machines' rates on the
same configurations. *Steady* covers 20% to 80% of the shots. *Overall* runs from submission to the last
commit, compilation included.

| Hosts | Cores | Steady shots a second | Efficiency, steady | Efficiency, overall | Leader's agent | Other agents: median, busiest | Progress request, median |
|---|---|---|---|---|---|---|---|
| 1 (median of 128) | 8 | 34,100 | 100% | 100% | 0.06 cores | | 5 ms |
| 8 | 64 | 264,000 | 96% | 93% | 0.22 cores | 0.10, 0.11 | 26 ms |
| 32 | 256 | 1,062,000 | 94% | 89% | 0.33 cores | 0.13, 0.19 | 53 ms |
| 128 | 1,024 | 4,326,000 | 97% | 88% | 0.38 cores | 0.14, 0.25 | 74 ms |

Another set of 128 machines gave 98%, 90% and 0.33 cores. At 128 hosts, 95% of the progress requests took
at most 0.25 s, and the slowest 1.3 s. At every size, each configuration's digest, errors and detection
events equal those of the machine that ran it alone.

### Traffic

Totals over 128 hosts in the steady period, at 263 batches a second:

| Plane | Bytes a second | Path |
|---|---|---|
| Link events | 34.1 GB | Inside each machine |
| Corrections | 18.4 GB | Inside each machine |
| Records | 28.6 GB | Inside each machine |
| Ledger replication | 4.6 MB | Between the leader and its six relays |
| | 86 MB | Between the relays and their groups |
| Commits, reports and leases | 2.6 MB | Between the hosts and their relays, and as much again to the leader |

Control traffic holds counters for each QPU and link, and none for gates or shots. The second row is
`run --per-host 1 --rounds 108 --batch-size 65536 --shots 786432`, whose batches are eight times rarer and
so carry more of the heartbeats:

| A batch | Commit, reports and leases | Replication to each host |
|---|---|---|
| 54 rounds, 16,384 shots | 9.7 KB | 2.7 KB |
| Twice the gates, four times the shots | 11.0 KB | 3.2 KB |

Each new configuration also sends its 0.1 MB decoder model to every host, from the host that compiled it.

### Losing 13 of 128 hosts

The machines were cut off together at full throughput, and then destroyed. They included the leader and two
of etcd's five members. The fault harness's clients ran throughout, on nine hosts of
which two were lost.

| After the loss | Event |
|---|---|
| 2.5 s | A new leader starts its term. |
| 2.9 s | The client gets its next reply. No count has gone backward. |
| 5 to 15 s, and 15 to 30 s | 3.95 and 3.93 million shots a second. The survivors' proportion of the run without a fault is 3.87 million. |
| End | All 384 digests and counts equal those of that run. The history checker finds 0 violations in 1,737 requests. |

On 32 hosts, all three relays were paused for 4 s three times, and then killed. The leader stayed, the sweep
kept 97% of its steady rate, no progress request took over 0.7 s, and the checker found 0 violations in
2,584 requests.

### A backlog of 12,000 configurations

`python -m benchmarks.cluster.several_hosts backlog examples/reference_sweep.toml --periods 6 --period-seconds 20`
queues the reference sweep for each of 40 users on the idle cluster, and cancels
after six periods.

| Period | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Million shots a second | 2.50 | 2.30 | 2.75 | 2.88 | 2.70 | 2.52 |
| Leader's agent, cores | 0.47 | 0.39 | 0.37 | 0.37 | 0.36 | 0.33 |
| Progress request, median in ms | 127 | 86 | 72 | 87 | 90 | 61 |
| A user's CPU seconds: lowest | 52 | 342 | 457 | 505 | 459 | 474 |
| Median | 152 | 547 | 539 | 543 | 552 | 535 |
| Highest | 1,905 | 666 | 710 | 608 | 590 | 614 |

The cluster was new, with no cached plan. A period lasts 22 s, including the reading of all hosts' metrics. These
periods run only each sweep's first configurations, so their rate is no mean over the backlog. The first period
copied 94 MB of decoder models a second.

**The target of shares within 10% of each other is met only in part:** over periods 2 to 6 together, but in no
single period, and not in the totals.

| Interval | Users | Lowest, median and highest CPU seconds | Highest over lowest |
|---|---|---|---|
| Periods 2 to 6 | 39 | 2,573, 2,718, 2,807 | 1.09 |
| Periods 3 to 6 | 39 | 2,039, 2,164, 2,348 | 1.15 |
| First submission to cancellation | 40 | 2,794, 3,056, 11,033 | 3.9 |

The 40 submissions take about 20 s. The earliest users get most of the CPU time until the end of the first period,
and later users are not compensated. The figures by period **omit the first user**, who has the highest total: the
benchmark lists only users with queued configurations, and all 300 of this user's had started. The second highest
total is 5,823.

### 1,024 nodes on one machine

```sh
python -m benchmarks.cluster.scale --main-job 200000
python -m benchmarks.cluster.scale --main-job 200000 --hosts 16 --qpu-nodes 960
```

These figures are from one virtual machine with 32 AMD EPYC vCPUs and 125 GiB. The job is the
main job with 200,000 shots a configuration, planning included.

| | Default: 3 hosts, 128 nodes | 16 hosts, 1,024 nodes | Target |
|---|--:|--:|---|
| Wall time, three alternating runs on an idle Zen 3 machine | 78.6, 73.4, 72.0 s | 77.0, 73.5, 72.0 s | At least 80% of the throughput |
| Ready, with cached kernels | 4.8 s | 8.4 s | 60 s |
| Private memory of an idle node, at most | 2.9 MB | 3.0 MB | 50 MB |
| The same, 45 s after the job | | 7.5 MB | 50 MB |
| Idle CPU of all processes | 0.17 cores | 0.47 cores, and 0.39 after the job | 1 core |
| Peak memory (PSS) | 11.7 GiB | 18.6 GiB | |

The wall times are from commit bd97612, with `main_job.py --no-sinter --shots 200000` and the same sizes. The
other rows are single runs of later commits on a machine that other work kept busy. Both clusters give the
same digests.

The main job has at most 64 QPUs, so about that many of the 960 QPU nodes work and the others stay idle: see
how gangs are chosen. The 16 agents take about 3% of the CPU time, against 1% for three.

### Ten times the circuit

```sh
python -m benchmarks.throughput.large_circuit --shots 524288
```

A distance-101 memory with 50 rounds has 20,401 qubits and 2,020,000 CX gates. It runs on 1,000 QPUs of 25 data
qubits, and the reference circuit on 64 QPUs, both at fidelity 0.97 with the default plan. Each column is one run
on a new cluster, on 32 Zen 5 vCPUs of which other work used 2 to 10. CPU times are the nodes'.

| | Reference | One QPU on each of 1,000 nodes | Ratio | 16 QPU nodes |
|---|--:|--:|--:|--:|
| Pairs a shot | 33,045 | 450,927 | 13.6 | 450,927 |
| Link, QPU and decoder CPU, us a shot | 120, 98, 244 | 2,745, 1,579, 5,216 | 23, 16, 21 | 3,078, 856, 5,766 |
| All CPU, us a shot | 461 | 9,539 | **20.7** | 9,700 |
| Wall time with planning, us a shot | 39 | 622 | **16.1** | 686 |
| First commit, s | 12 | 137 | 11.1 | 129 |
| Peak memory (PSS), GiB | 6.3 | 32.5 | 5.2 | 27.6 |

Both large runs have the same digest. Memory is within the target of 15 times, and **time misses it**. The
smaller QPUs need 13.6 times the pairs, and the link clocks and the matcher's state no longer fit in a core's
cache. A run of half the shots on a much busier machine gave ratios of 27 and 20.

### Forty users on one machine

```sh
python -m benchmarks.traffic.load --phases healthy follower leader --seconds 220 --warm-up-seconds 80 --recompute-seconds 0
```

Each of 40 users queues and watches a reference sweep with a fresh circuit: 12,000 configurations. Every
second, with Zipf weights, they read detailed results 10 times, submit, read and cancel one further sweep of
300, and run 0.5 small jobs (distance 5, 10,000 shots). Twenty guests start 1 small job and 0.15 new reference
configurations a second. Arrivals are Poisson and wait for no reply. The clients run on the same machine, an
otherwise idle one with 32 AMD EPYC vCPUs. A host's agent is killed once in each of the last two phases, and
the watchdog restarts it. The figures are from one run at commit 96ea564, in seconds at the client.

| | Samples a phase | Healthy | A follower dies | The leader dies | Target |
|---|--:|--:|--:|--:|--:|
| Acknowledge a sweep of 300, p99 | 214 to 223 | 0.36 | 0.42 | 0.44 | 2 |
| Read its detailed results, p50 | 2,433 to 2,475 | 0.047 | 0.052 | 0.048 | |
| The same, p99 | | **0.201** | **0.212** | **0.279** | 0.2 |
| The same, worst | | 0.32 | 0.42 | 0.54 | |
| A guest's first result, small job, p95 | 205 to 225 | 2.2 | 2.2 | 2.2 | 5 |
| The same, worst | | 9.8 | 7.3 | 9.5 | |
| A backlogged user's own small job, p95 | 101 to 117 | 3.4 | 3.6 | 3.4 | 5 |
| A guest's first result, reference configuration, p95 | 33 to 40 | 18 | 21 | 17 | 60 |
| CPU seconds of the 40 users, lowest to highest | | **132 to 147** | **132 to 147** | **128 to 156** | 10% apart |
| Backlog shots a second | | 54,400 | 53,100 | 50,400 | |

- **Shares** were 5.8% apart over all 660 s, with both deaths: 408 to 432 CPU seconds. They differ by one or two
  batches, 15 to 30 CPU seconds, over any period, so 10% needs four to seven minutes.
- **Reads miss their target narrowly.** In two further runs of 70 s around a leader's death, p99 was 0.21 and
  0.95 s, the worst read took 2.3 s, and acknowledgements had a p99 of 0.42 and 0.75 s.
- These sweeps are mostly queued. The detailed results of 300 *finished* reference configurations are 15 MB. On
  two idle cores they take 0.14 to 0.25 s, most of it in the client's JSON decoder, and 0.5 to 0.7 s the first
  time after a restart. `is_detailed=False` gives 0.9 MB.
- **Throughput.** The backlog's batches had 75% of the cores, and compilations and the other jobs 17%. One user
  without other traffic (`--users 1 --rate 0`) had 92% to 97%, and 62,000 to 68,000 shots a second on six of the
  same configurations.
- **Memory** (PSS) was 15.2, 16.7 and 18.1 GiB at the start, middle and end, nearly all of it in nodes, so it had not levelled off. The three
  agents held 0.4 GiB, and `cache/` at most 7.3 GiB.

The history checker checked all 21,673 answers and found no violation. By default the
generator first recomputes every committed batch without a cluster, which takes as long as the run.
`--recompute-seconds` bounds that. A configuration that is not recomputed is checked for order, states and shot
counts, and against the batch digests that the cluster lists at the end, but its error counts are not verified.
A run of two users at reference size, with everything recomputed, had no violation either.

#### Restart

`python -m benchmarks.cluster.restart` runs one reference configuration, and copies its rows to make 100,200 finished
ones: 1.8 GB a host. With 12,000 more queued, it kills every process, evicts the ledgers from the page cache and
starts the cluster. On 5 cores of a shared machine, three restarts were ready after 14.6, 9.4 and 10.2 s, against
a target of 30 s. A new small job had finished after 26, 19 and 22 s, beside 40 compilations.

#### One-hour soak

```sh
python -m benchmarks.traffic.load --distance 5 --shots 100000 --seconds 3600 --warm-up-seconds 30 --rate 0.3 \
    --sample-seconds 120 --recompute-seconds 45
```

On 8 cores of a shared machine, at commit caa8629, the 40 users completed 35,700 configurations and cancelled
over 320,000. The checker found no violation in 131,582 answers.
Memory is the PSS in MiB, summed over all three hosts. Files are one host's, in MiB.

| Minute | Agents | etcd | Nodes | Descriptors: agents, etcd, nodes | etcd's database | etcd's directory | `cache/` | Ledger |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 306 | 91 | 596 | 254, 79, 755 | 0.7 | 123 | 27 | 17 |
| 10 | 464 | 193 | 698 | 278, 79, 842 | 1.1 | 123 | 1 | 102 |
| 20 | 479 | 195 | 710 | 266, 79, 863 | 1.1 | 123 | 17 | 181 |
| 30 | 508 | 205 | 736 | 269, 79, 852 | 1.1 | 184 | 31 | 273 |
| 40 | 528 | 208 | 753 | 269, 79, 894 | 1.1 | 184 | 25 | 355 |
| 50 | 543 | 216 | 767 | 270, 79, 850 | 1.1 | 184 | 15 | 449 |
| 58 | 551 | 209 | 769 | 270, 79, 934 | 1.2 | 184 | 23 | 516 |

Descriptors, etcd's database and the cache are flat. etcd's directory holds up to three log files of 61 MiB, and
the ledger keeps every result. **Memory is not quite flat:** after the caches fill in the first ten minutes, an
agent grows by 0.6 MiB a minute, and by 0.3 in the last ten. The nodes together grow by 10% over those 48 minutes.

### Sizing

| To size | Rule |
|---|---|
| Cores | A reference configuration of 1,000,000 shots takes 0.091 core-hours on nodes. One sweep of 300 finished 9.2 an hour per core. By projection, 12,000 take 1.3 hours on 1,024 cores, and 10 hours on 128. |
| Memory | A host of 8 cores used 6 GiB in the reference sweep. The leader's agent held 0.4 GB under the backlog, and 0.5 GB in the sweep that followed. |
| Network | Every host receives 2.7 KB for each batch of the cluster: 0.7 MB a second at 128 hosts. The leader sends 4.4 MB a second there, and a relay about 15 MB, so 1 Gbit/s is enough. |
| Hosts | 128 is the largest measured size. For more cores, use larger machines. |
| `batch_size` | Keep the default. Larger batches lower the control plane's load, and lengthen a sweep's start and end. |
| Start | 123 hosts that joined at once were ready within 43 s. |
