# Measurements of version 0.2

The single-machine figures that were published with commit e535cc0. They were not repeated for version 0.3.

## Method

Each command is `python -m benchmarks.throughput.NAME`, after `qpunet setup`. It starts a fresh local cluster with default
settings. Wall times run from submission to the last commit, planning included. Times in us are CPU time a shot.

sinter runs PyMatching on the exported circuits, with one worker per core. *Pruned* sinter gets no detector that cannot
change a prediction. **sinter's times are extrapolated** from its start-up and its steady rate.

## Main job

`main_job --sinter-seconds 10` runs 18 distance-31 configurations of 1,000,000 shots, with no reuse. These are three
alternating runs on 32 Zen 3 vCPUs; sinter ran once. Other load slowed the first run of version 0.1.

| | Version 0.1 (21da57e) | Version 0.2 |
|---|---|---|
| Wall time, s | 337, 300, 259 | 203, 189, 180 |
| Links, QPUs and decoders in the median run, us | 204, 60, 245 | 107, 40, 159 |
| Peak memory, GiB | 12.9 to 13.4 | 12.0 to 13.3 |
| Speed against sinter in that run: total, geometric mean, minimum | | 38, 33, 16 |
| Against pruned sinter | | 13, 11, 5.4 |

The median gain is 1.59 times, and the worst 1.44; the target was 1.6. Detection events are within 0.05% of Stim's.
Error rates agree with sinter's at distance 5; at distance 31 it had too few errors to judge.

## Other targets

Three runs on 8 Zen 4 vCPUs, except the last row: one run on an overloaded Xeon.

| Name | Measured | Target |
|---|---|---|
| `packing --decoder none` | Links and QPUs: 116, 101, 101 us, **missed** | 60 us |
| | All nodes: 122, 107, 106 us. Stim: 184, 136, 120 | At most Stim's |
| | With AVX2 alone: 119, 124, 113 us. Stim: 129, 156, 136 | The same |
| `small_codes` | Distance 3: 6.8, 7.3, 7.1 times sinter | 2 times |
| `large_circuit` | Ten times the circuit: 17.5 times the CPU time a shot, **missed** | 15 times |

`python -m benchmarks.decoding.decoder exactness` finds PyMatching's weight on all 1,098,432 shots, and `speed` times
both matchers. The journal has the hardware limits of the [links](link-timeline.md), the
[QPUs](frame-noise.md) and the [matcher](matcher-tuning.md).
