# What the fixes of 0.4.0 cost

`python -m benchmarks.throughput.main_job --no-sinter --bases x --qpu-counts 52` runs 3 of the main job's 18 configurations, with
1,000,000 shots each. Versions alternated on an otherwise idle 32-core AMD EPYC virtual machine.

| Commit | Wall time, s | CPU time, s | Errors: baseline, state, auto |
|---|---|---|---|
| 70e37eb (0.3.0) | 42.4, 40.9, 41.6 | 1,130, 1,111, 1,126 | 1, 1, 0 |
| 77ffebd | 43.2, 45.8, 40.0 | 1,177, 1,201, 1,091 | 4, 0, 0 |

The median is 4% slower and the worst pair 12%. The ranges overlap. The run has no workers, so it leaves out audits, and 77ffebd
precedes the later fixes of preparations, decoder models and estimates.
