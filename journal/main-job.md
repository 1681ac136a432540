# The main job at 524daa7 and d4f90d5

## Problem

The published main-job figure, 322 s, preceded changes to the link timeline, the planner and the scheduler. A
new run on another machine could not, by itself, say what those changes gained.

## Method

`benchmarks/throughput/main_job.py` ran 18 configurations of 1,000,000 shots at each commit, alternately, three times, on one
otherwise idle virtual machine with 32 Zen 3 vCPUs. 524daa7 ran with `--no-sinter`, and d4f90d5 with
`--sinter-seconds 15 --sinter-file sinter.json`.

| Commit | Wall time, s | First commit, s | Nodes' CPU time, s | Peak memory, GiB |
|---|---|---|---|---|
| 524daa7 | 339.3, 280.0, 290.8 | 10.5, 5.8, 6.3 | 10,246, 8,481, 8,832 | 19.8, 19.3, 18.8 |
| d4f90d5 | 285.8, 264.6, 269.3 | 5.3, 5.0, 5.0 | 8,693, 8,057, 8,202 | 14.8, 15.0, 14.2 |
| Ratio of medians, new over old | 0.93 | 0.79 | 0.93 | 0.77 |

## Findings

**The wall-time gain is 7% in the median, and within the machine's variation.** The new commit was faster in each
pair, by 16%, 5% and 7%, but the ranges overlap and the old commit's own range is 59 s. In its first run the vCPUs
waited 25 s for the physical host, against 5 to 10 s in the others. Comparing 269 s with the published 322 s would
have claimed 16%.

Three differences limit the comparison:

- Only d4f90d5 ran the distance-5 rate checks on its cluster first, which may shorten the time to the first commit.
- Its resource monitor reads a process's PSS again only when the RSS has changed, so the memory figures come from
  two versions of the monitor.
- The plans differ, so the commits do not sample the same distributed circuits.

**The plans changed the error rates in both directions.** Errors in 1,000,000 shots, equal in all three runs of a
commit. The other nine configurations have none at either commit, except X, 40, state, with 26 and then 6.

| Basis, QPUs | `gate`: old, new | `state`: old, new | `auto`: old, new |
|---|---|---|---|
| X, 52 | 6, 7 | 169, 36 | 3, 7 |
| X, 64 | 22,529, 17,483 | 28,861, 16,507 | **8,955, 12,692** |
| Z, 64 | 1,475, 1,475 | 225, 225 | 578, 225 |

The default plan on 64 QPUs has 42% more errors in X memory than before, and 61% fewer in Z memory.

**The ratios against sinter fell, because sinter measured faster.** Its extrapolated time went from 8,784 to
7,052 s, and from 3,175 to 2,134 s pruned. The geometric means went from 24.1 to 21.7, and from 7.9 to 6.6. Both
sinter figures are single runs of 15 s, on different machines and partly different plans, and this measurement does
not separate those causes.

**One exact rate check is close to its limit.** With `pymatching-correlated` on X, gate at distance 5, qpunet's
fixed seed gives 16,265 errors. sinter, which has no fixed seed, gave 15,547, 15,787 and 15,932. The first differs
by 4.0 standard deviations, and the [check](rate-check.md) fails at 4.3.
Four other seeds gave 15,803 to 16,121, which suggested a bias of 2%. A larger, independent sample did not confirm
it: in 4,000,000 shots qpunet had 63,512 errors, and Stim with correlated PyMatching 63,697. Their detection events
per shot were 7.964 and 7.962, each with a standard error of 0.002. The fixed seed's count is high, so this check
can fail by chance far more often than its significance of 1e-5 suggests.

## Version 0.2

Main job, 18 x 1,000,000 shots, 32 cores of Zen 3, 21da57e and 97b19d5 alternately; three values = three runs.
`python -m benchmarks.throughput.main_job --sinter-seconds 10 --sinter-file sinter.json` (21da57e: --no-sinter, so only
97b19d5's cluster ran the distance-5 checks before the timed sweep). Run 1 of 21da57e had 236 s of vCPU wait.

| | 21da57e | 97b19d5 |
|---|---|---|
| wall s | 337.0 299.7 258.6 | 202.5 188.6 180.0 |
| configurations an hour | 192 216 251 | 320 344 360 |
| first commit s | 8.4 6.0 5.3 | 6.0 6.2 6.0 |
| CPU s | 10248 9341 8009 | 6221 5754 5501 |
| of which nodes | 9989 9150 7842 | 5968 5523 5276 |
| peak GiB | 12.9 13.2 13.4 | 12.0 13.3 13.1 |
| link/QPU/decoder us, all | 204/72/279 204/60/245 163/56/217 | 120/42/170 107/40/159 102/40/151 |
| baseline rows | 171/64/229 175/53/206 137/49/182 | 105/36/149 91/34/137 87/34/133 |

sinter (once, extrapolated): 7,237 s, start-up 34 s. Total/geomean/min: 35.7/29.9/13.9, 38.4/32.5/15.5, 40.2/33.8/15.4
pruned (once, extrapolated): 2,439 s, start-up 18 s: 12.0/10.3/4.6, 12.9/11.2/5.4, 13.6/11.7/5.5
Checks: 8 distance-5 consistent; 18 event rates consistent (max 0.05%); all 36 error-rate verdicts "too few errors".

Run 2 (the median): error rate, link, QPU, decoder us
| | 21da57e | 97b19d5 |
|---|---|---|
| X 40 baseline | 0 161 50 97 | 0 84 30 62 |
| X 40 state | 6e-6 296 70 207 | 0 140 43 99 |
| X 40 auto | 0 147 49 89 | 0 100 31 57 |
| X 52 baseline | 7e-6 174 55 183 | 3e-6 87 35 121 |
| X 52 state | 3.6e-5 241 74 292 | 0 120 54 171 |
| X 52 auto | 7e-6 154 53 172 | 1e-6 99 38 131 |
| X 64 baseline | 1.8e-2 200 57 459 | 5.3e-3 103 39 277 |
| X 64 state | 1.7e-2 243 77 715 | 3.6e-3 125 53 406 |
| X 64 auto | 1.3e-2 186 58 467 | 1.6e-3 110 42 300 |
| Z 40 baseline | 0 161 51 59 | 0 77 30 40 |
| Z 40 state | 0 370 68 71 | 0 139 43 48 |
| Z 40 auto | 0 146 48 60 | 0 99 31 42 |
| Z 52 baseline | 0 172 54 135 | 2e-6 90 34 97 |
| Z 52 state | 0 231 71 173 | 0 120 54 129 |
| Z 52 auto | 0 153 51 126 | 0 99 37 103 |
| Z 64 baseline | 1.5e-3 182 53 301 | 1.5e-3 101 37 227 |
| Z 64 state | 2.2e-4 222 71 392 | 2.0e-4 132 55 315 |
| Z 64 auto | 2.2e-4 222 72 408 | 6.6e-4 105 40 243 |

The reference sweep took 381 s and 383 s on 32 hosts of 8 vCPUs, before and after the last kernel changes, at 287 us a shot
both times. Six hosts ran other work during the second run's first two minutes. The deep matcher tables showed only as 150 against
148 us. 21da57e had 329 us on other machines, and was not run on these, so the sweep's gain is not established; it is far from 2.
Reuse was expected to give 1.2 times, and gave nothing: the new planner refines each option separately, so no two plans are equal.
