# Earlier measurements of version 0.3

These single-machine figures precede engine version 4, with its faster matcher, QPU nodes and start-up.
The [benchmarks](../docs/benchmarks.md) have the later ones. `fifth` was not repeated, so neither its gain nor its
error count is known for engine version 4.

## Method

The machine is an otherwise idle VM with 32 vCPUs of an AMD EPYC (Zen 3, AVX2). After `make install`, version 0.2
(e535cc0) and this version (c8cd5bd) ran the same benchmark files alternately, three times each. `fifth` ran at 0ef5668,
on a second VM of the same type. Tables list every run in order, and a gain is the ratio of the medians.

The physical hosts had other tenants. In total, the vCPUs waited for them over 200 s in version 0.2's first run on
each VM, and 2 to 76 s in the other runs.

## Sweeps

`python -m benchmarks.throughput.sweeps NAME` starts a fresh local cluster with default settings and an empty plan cache.
It samples a surface code of distance 31 with 54 rounds on 52 QPUs. Wall times run from submission through the public
client to the last commit, planning included.

| Name | Configurations | Shots of each |
|---|---|---|
| `fifth --max-shots 393216` | 60: a fifth of the [reference sweep](../docs/reference-sweep.md), with fewer shots | 393,216 |
| `fidelities` | 10: both bases at five fidelities, which share timelines | 1,000,000 |
| `seeds` | The same 10 with different seeds, so that no timeline is shared | 1,000,000 |
| `single` | 1: X memory at fidelity 0.97 | 262,144 |

| Name | Version 0.2, s | This version, s | Gain | Target |
|---|---|---|---|---|
| `fifth` | 325.6, 310.3, 297.4 | 242.1, 230.7, 208.9 | 1.35 | 1.7 with 1,000,000 shots, **missed** |
| `fidelities` | 136.3, 117.0, 125.9 | 92.4, 84.5, 94.2 | 1.36 | 1.6, **missed** |
| `seeds` | 128.6, 115.5, 122.7 | 101.2, 108.7, 111.8 | 1.13 | 1.2, **missed** |
| `single` | 19.9, 19.0, 19.3 | 11.6, 11.4, 12.3 | 1.66 | See [sinter](#against-sinter) |

The next table has medians, with version 0.2 in parentheses. *Cores on shots* is the nodes' CPU time divided by the wall time.

| Name | First result, s | Links, CPU us a shot | QPUs | Decoders | Cores on shots |
|---|---|---|---|---|---|
| `fifth` | 12.7 (17.5) | 31 (140) | 57 (57) | 173 (175) | 26.4 (28.3) |
| `fidelities` | 10.9 (17.8) | 31 (127) | 50 (49) | 151 (158) | 25.5 (26.5) |
| `seeds` | 10.9 (17.1) | 113 (123) | 43 (49) | 148 (155) | 28.0 (26.6) |
| `single` | 9.2 (16.7) | 110 (114) | 51 (56) | 149 (149) | 7.1 (4.4) |

Most of the gain comes from shared timelines and faster planning. Decoding takes about two thirds of a shot where timelines are shared.

Each version's error counts were equal in its three runs: 774 (826) in `fidelities`, 777 (852) in `seeds` and
3,633 (3,282) in `fifth`. The last is **11% more errors**, about four standard deviations. Each version chooses its own
plans, and these totals do not show the cause.

## Against sinter

Extrapolated from 2,884 shots a second, sinter takes 91 s for `single`. Commit c8cd5bd was 7.8 times as fast with
planning included, and version 0.2 was 4.7 times as fast. The target of 20 times was **missed**.

## Commands

`python -m benchmarks.throughput.commands` times the README's study from process start to exit.

| Command | Version 0.2, s | This version, s | Gain | Target |
|---|---|---|---|---|
| `run`, empty plan cache | 8.19, 7.65, 7.21 | 5.15, 5.31, 5.63 | 1.44 | 2.5, **missed** |
| `plan`, empty plan cache | 4.94, 5.05, 4.62 | 3.97, 4.23, 4.29 | 1.17 | |
| `plan`, repeated | 5.27, 4.97, 4.59 | 0.56, 0.61, 0.61 | 8.1 | 4, met |
| `run` after `plan` | 9.53, 7.38, 7.07 | 3.99, 4.50, 4.47 | 1.65 | |
| `run` of a finished sweep | 7.79, 5.39, 5.71 | 0.67, 0.86, 0.73 | 7.8 | 4, met |
| `export` after `plan` | 3.37, 2.83, 2.88 | 1.46, 1.64, 1.62 | 1.78 | |
| `results` | 0.79, 0.57, 0.56 | 0.53, 0.55, 0.59 | None | |
