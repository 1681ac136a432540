# Scheduling that does not grow with the backlog

## Problem

About 2,400 one-configuration sweeps of one user caused 23 elections in 50 s. Every report inspected every
sweep, and counted its user's active sweeps for each, on the event loop that also sends heartbeats. A user with
more than 8 running sweeps also got no turn for a new one. `benchmarks/traffic/scheduling.py` reproduces that on simulated
hosts: with commit 21da57e, the heaviest users' new jobs had no result after over 200 s.

## Design

Equal shares for all of a user's sweeps were the cause of both faults: they need every sweep in every decision, and
they finish nothing. Now only a *foreground* competes: the oldest sweep (so nothing starves), the smallest, the
newest, and up to 8 that await a first result. Sorted lists find them, and one more sweep fills idle cores. The size
of an unmeasured sweep is pessimistic. An optimistic one would make every unstarted sweep the smallest in turn.

A new leader loads the queue in slices of 5 ms, alternating users, and loads what hosts report at once. Submissions,
queue positions, the cluster status and the list of active sweeps were also linear in the backlog, and now use
indices. Moving the scheduler to another process was not built: it would hide a cost that need not exist.

## Results

`benchmarks/traffic/backlog.py --cores 3 --seconds 30`: 49,990 sweeps of 10^9 shots, at the request limit of three hosts, on a
shared 32-core machine at a load average of 25 to 60. The small job's compilation alone takes 1.4 s. The leader changed
only when it was killed. Times are p50 and worst, in seconds.

| Phase | Another user's small job | The owner's | A list of sweeps |
|---|---|---|---|
| Submitting, 238 s | 2.3, 4.3 | 1.9, 3.2 | 0.04, 0.63 |
| Full backlog | 1.5, 1.9 | 1.4, 1.7 | 0.008, 0.10 |
| The leader is killed | 1.8, 3.8 | 1.8, 3.9 | 0.012, 0.36 |

## What failed

- **Priority for the 8 newest sweeps.** During the submissions, the owner's small job was displaced within 40 ms, and
  took 231 s. Priority for the 8 smallest failed the opposite test, a new job behind smaller stuck ones. It is now 4 of each.
- **Shares keyed by sweep ID.** A sweep leaves the queue when its sampling ends and returns for its estimate. The old
  entry's removal then deleted the new one's share, and every report raised an exception. The fault workload found it.
- **A penalty of 10 s for batches out of order** (`experiments/out_of_order_penalty.patch` in d37ad86), below.

## Finishing one after another

A user who fell behind used to start a *new* configuration on a further machine. That machine now copies a running one,
if its part is at least *ratio* times a compilation. Simulated: 64 machines of 8 cores, 40 users, 300 s. The last column is
the worst ratio of two users' CPU time over 40 s after the first 40, with 10 users on 32 machines.

| Policy | Finished | Running | Batches | Shares |
|---|--:|--:|--:|--:|
| Commit 21da57e | 379 | 903 | 34,541 | 1.19 |
| Foreground alone | 327 | 900 | 34,604 | 1.20 |
| With the penalty | 351 | 921 | 34,449 | |
| Copies, ratio 2 | 470 | 579 | 33,592 | |
| The same with the penalty | 458 | 591 | 33,536 | |
| Copies, ratio 5 (first three figures with the penalty) | 465 | 626 | 34,139 | 2.23 |
| Copies, ratio 8 | 452 | 670 | 34,642 | 1.39 |
| The same, and a lag threshold of one machine's cores (chosen) | 456 | 661 | 34,681 | 1.29 |

On six random mixes of costs drawn afterwards, 1% to 16% more configurations finished than with 21da57e, with 0% to 3%
less time in batches, equal shares and about as many running. So the gain is modest. Most running configurations come from
the first user on an idle cluster, who compiles one for each core. Cancelling those when others arrive would waste them.

## Small compilations

All of a host's workers shared one scheduler autogroup. A sweep's first compilation now calls `setsid()`. Beside ten large
compilations on two cores, a distance-5 compilation took 2.5 s (worst 3.1) with it and 6.0 s (7.3) without, in 12 alternating
runs each. Niceness has no effect between groups, so surplus long ones are demoted through `/proc/PID/autogroup`.

## Shared searches

Thirty configurations now wait for one search, and then compile cheaply, so the recent mean underestimated the next wait. The
lookahead includes the sweep's longest compilation. In five simulated reference sweeps that saved 0% to 2.6% of the time.

## Forty users

`benchmarks/traffic/load.py --phases leader --seconds 100`: 12,000 queued configurations on 32 otherwise idle AMD EPYC vCPUs, with
the leader killed once. Each column is one run, in seconds at the client. No run had a violation.

| p50, p99 | Samples | Commit 21da57e | Now | With 18 instead of 12 long compilations at priority | Target |
|---|--:|---|---|---|--:|
| A backlogged user's small job | 52 | 1.7, 69.7 | 2.3, 3.1 | 2.7, 3.9 | 5 |
| A guest's small job | 114 | 1.6, 2.4 | 2.4, 3.3 | 2.6, 4.1 | 5 |
| A backlogged user's reference job | 8 | 16, 74 | 36, **50** | 32, 48 | 30 |
| A guest's reference job | 16 | 16, 25 | 34, **47** | 33, 49 | 30 |
| Detailed results of 300 configurations | 1,157 | 0.053, 0.27 | 0.065, **0.29** | 0.062, 0.48 | 0.2 |

A reference job misses its target, and a guest's is slower than before. Its default plan took 25 CPU seconds to compile in these
runs, on one thread. More compilations at priority gained nothing and slowed the reads (commit de36bae), so that was reverted. The
longer compilations also left the backlog's batches 50% of the cores instead of 68%, and one user had no batch in the 100 s.
The search has become faster since, and these runs were not repeated.

Reads miss their target as before. Encoding a queued configuration's result takes 80 us and has no dominant part, and the agents
used a fifth of a core each. The rest of the wait was not located.

## Left

A user who keeps submitting holds up to 8 compilations beyond the share. They are charged. In the run above they started 2,800
sweeps, which then waited as `running`.
