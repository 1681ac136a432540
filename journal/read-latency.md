# Reads beside 1,000 workers

## Problem

Reads must take at most 200 ms and submissions 1 s (p99). With 996 real workers, reads took 1.8 to 4.6 s.
`python -m benchmarks.traffic.reads` sends nine kinds of request to three real hosts, while 1,000 simulated workers compute 12,000
reference configurations. **It misses the target.** Every run shared 32 cores with other work, at a load of 40 to 90.

## Limits

| For one reference configuration, in microseconds | Without details | With details |
|---|--:|--:|
| Decoding its plan, summary and totals from the stored rows | up to 210 | 210 |
| Building, encoding and compressing its result | 55 | 290 |
| Taking it from the cache | 8 | 45 |
| Its JSON, in KB | 3.3 | 50 |

So 300 results need about 3 ms from the cache and at most 80 ms without, before SQLite's time. With details they are 15 MB, and 14 or 150 ms.
Each read also waits for a majority's confirmation, which takes roughly 25 iterations of two or three hosts' event loops, and then
for its own host to apply what the leader has. That took 3 to 5 ms without workers, and 20 to 270 ms with them (medians).

## Changes

Their gains were not measured apart.

- The benchmarks' users had copied the administrator's client file, which names one host after `cluster init`. That is why one host served most reads.
  Files from `qpunet user add` always had every host.
- A read loaded all running configurations' totals in one blocking step, even for cached results. It now encodes them one by one, and
  reads at once only those that changed meanwhile. Progress rows of running configurations are cached too.
- A user's pause between queued reads grew with the whole loop's CPU time, which probably turned one run's stalls into queues of 20 s. It now grows with the
  request's own time. In `python -m faults run busy-user`, another user's read takes 8 ms beside 300 watchers, and 7 ms alone.
- The leader loaded a submitted sweep in one step of 60 to 110 ms. It now takes slices.

## Result

One simultaneous run of each version, from 90 to 180 s after the workers' start. Each cell has the range of two periods, in milliseconds.

| Request | 70e37eb: median | p99 | Now: median | p99 |
|---|--:|--:|--:|--:|
| Progress | 74 to 131 | 455 to 471 | 43 to 70 | 539 to 613 |
| Results | 125 to 217 | 1,060 to 1,194 | 92 to 106 | 683 to 836 |
| Detailed results | 360 to 471 | 698 to 2,216 | 186 to 321 | 318 to 779 |
| The dashboard's comparison | 228 to 481 | 1,415 to 1,572 | 162 to 215 | 301 to 428 |
| Submission | 533 to 687 | 861 to 1,257 | 264 to 353 | 415 to 1,374 |

The last three rows have under 20 requests a period. In the first 45 s, while all workers connect and commit plans, progress had a p99 of 2.7 s before and 4.8 s now.

The tail follows the agents' wait for a core. When a follower waited for 7% of the time, its confirmations had a median of 20 ms, and at 30% it was 125 to 270 ms.
Agents use 0.5 to 0.8 cores, of which requests are 0.1.

| Tried | Outcome |
|---|---|
| Commit entries at most every 100 ms, and updates every 80 ms | About 7% less of the leader's time, and no clear change of latency |
| The ledgers in memory instead of on disk | No gain, so syncs are not the cause |

Not built: a separate process for the HTTP API, because a confirmation would still cross the agents' loops; and more frequent garbage collection,
whose pauses of 60 to 240 ms come about twice in 30 s.

## Analysis

CPU seconds for the 9,900 configurations of `benchmarks.analysis.large_sweep`, with the versions side by side. The last column is one run.

| Operation | e535cc0 | 70e37eb | Now |
|---|--:|--:|--:|
| Comparison | 6.2 to 7.5 | 13.9 to 16.0 | 8.4 |
| Text | 5.7 to 7.9 | 16.6 | 9.8 |
| Merge | 0.7 to 0.9 | 5.1 to 5.4 | 3.3 |
| Fit | 4.7 to 5.4 | 9.9 to 10.0 | 6.8 |
| Report | 7.7 to 11.5 | 19.0 to 22.1 | 12.1 |

The gains come from pausing the cycle collector, selecting settings without copying them, describing equal curves once and caching slopes.
The rest of the gap is spread over new work: identities by content, curves against every key, and the scatter in each slope's interval.
