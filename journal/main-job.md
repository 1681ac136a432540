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
