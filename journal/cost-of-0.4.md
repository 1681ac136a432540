# What the fixes of 0.4.0 cost

`python -m benchmarks.throughput.main_job --no-sinter --bases x --qpu-counts 52` runs 3 of the main job's 18 configurations, with
1,000,000 shots each. Versions alternated on an otherwise idle 32-core AMD EPYC virtual machine.

| Commit | Wall time, s | CPU time, s | Errors: baseline, state, auto |
|---|---|---|---|
| 70e37eb (0.3.0) | 42.4, 40.9, 41.6 | 1,130, 1,111, 1,126 | 1, 1, 0 |
| 77ffebd | 43.2, 45.8, 40.0 | 1,177, 1,201, 1,091 | 4, 0, 0 |

The median is 4% slower and the worst pair 12%. The ranges overlap. The run has no workers, so it leaves out audits, and 77ffebd
precedes the later fixes of preparations, decoder models and estimates.

With `--qpu-counts 64`, which has enough errors to compare, and alternating likewise:

| Commit | Wall time, s | CPU time, s | Link time of `auto`, us a shot | Rates: baseline, state, auto |
|---|---|---|---|---|
| 70e37eb (0.3.0) | 79.0, 74.9, 67.2 | 2,088, 2,007, 1,841 | 150, 136, 139 | 6.21e-3, 3.96e-3, 1.31e-3 |
| 9c72a72 | 79.8, 82.2, 72.1 | 2,110, 2,127, 1,962 | 174, 163, 149 | 6.12e-3, 4.19e-3, 1.29e-3 |

The median is 7% slower and the worst pair 10%. 9c72a72 includes [the exact measurements](bugs/timing/queues-delay-measurements.md), but not the
last fix of preparations.

| Commit | Wall time, s | CPU time, s | Rates: baseline, state, auto |
|---|---|---|---|
| 70e37eb (0.3.0) | 69.6, 64.3, 69.3 | 1,926, 1,817, 1,942 | 6.21e-3, 3.96e-3, 1.31e-3 |
| c71d1b0 | 75.6, 72.2, 70.1 | 2,082, 2,009, 1,941 | 6.19e-3, 4.24e-3, 1.31e-3 |

The median is 4% slower and the worst pair 12%, mostly in the link nodes. The `state` plan has 7% more errors, about 3 standard errors.
Its cause was not traced. The default cut is unchanged.
