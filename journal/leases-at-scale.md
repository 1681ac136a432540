# Leases for 1,000 workers of 8 cores

## The problem

Audits before the commit had never been timed. `python -m benchmarks.cluster.many_workers` now runs three real hosts, 40 users with 12,000 queued
reference configurations, and simulated workers. Its first run committed 30 plans and almost no shot in 90 s. The workers were 9 to 15% used,
and 242 requests failed in the last 30 s.

## The roofline

A configuration has 100 CPU seconds of shots. Its search, its plan and the audits of both add 2 x (1.4 + 8.7) s, and two audited batches 3.3 s. So at
most 81% of 8,000 cores can sample, and only if every configuration is compiled exactly twice. That is 65 plans and 4,000 batches a second, or
15 ms of one event loop for each configuration.

A cold start is worse. All workers plan at once, which gives 400 plans a second. A family then takes a worker 150 s, and its results wait for
their window's audit. Committed shots therefore lag the sampling by about two minutes, and cannot be at 80% after 60 s.

## Policy

`benchmarks.cluster.virtual_cluster` runs the same policy on a virtual clock, where the control plane costs nothing. These rows have 50 workers,
one run each, from 120 s on. They are cumulative, so they do not isolate each change.

| Change | Sampling | Audits | Committed shots |
|---|--:|--:|--:|
| Before | 33 to 40% | 41 to 47% | 28 to 36% |
| An audit's programs get no batches; a machine that searches takes no further family; the next sweep comes before a costly copy | 58 to 75% | 21 to 31% | 55 to 79% |
| One auditor and one window for a configuration; leases of 8 batches | 73 to 85% | 8 to 14% | 69 to 92% |

The largest loss was a surprise. An auditor reported its open programs, so it counted as a holder and got batches. Those needed windows and auditors
of their own, and each configuration spread over the cluster.

Leases had one batch because they were limited to a quarter of the remainder for each *core*. One group fills all cores, so the limit is now by concurrent leases.
Sizing a work's first lease by its sweep's measured cost was tried and removed: in a test, members got unequal windows and shared fewer audits.

Sampling a plan before its commit was not built. A plan's audit runs at the same time as the plan, and the machine has other work meanwhile:
the virtual cluster is 99% used without it. It would make held batches depend on a held plan.

## The event loop

| Seen in a profile of the leader | Change |
|---|---|
| 54% in scans of users and families for idle machines | Machines share 8 failed scans in 50 ms. The joinable families are a sorted, cached list. |
| 30% in threads that inspect plans, although one takes under 1 ms alone | Small plans are inspected on the loop. |
| Plans committed at about 40 a second, with 16 in flight for each host | 128 in flight, and all bulk work in slices of 5 ms, since a commit takes several iterations. |
| The leader's own pause could expire the hosts' streams | Only silence before its last wait counts. |
| 5% in statuses for `/metrics` | A large status is kept for longer. |
| A third for the leader's own workers | It sends most workers on to the followers. |

Grants take only the CPU time that other work leaves of 80% of the loop. Garbage collection was a wrong guess: it takes 3 to 6%.

## Results

One run each of commit ba922bee, all three at once on an otherwise idle AMD EPYC with 32 vCPUs. The figures are those of the fifth minute.

| Workers | Use | Sampling | Audits | Committed, million shots a second | Read, median and p99 | Submission, p99 | Largest agent |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 500 | 99.9% | 85% | 8.8% | 38 | 0.11 and 1.1 s | 1.5 s | 816 MiB |
| 1,000 | 71% | 50% | 11.7% | 41 | 1.2 and 2.5 s | 4.2 s | 1,347 MiB |
| 2,000 | 31% | 20% | 5.9% | 35 | 1.4 and 4.6 s | 8.5 s | 1,706 MiB |

No run had an election. With 1,000 workers the use peaked at 91% in the third minute. **Three hosts saturate at about 40 million shots a second**, which is
half of the target's 8,000 cores. Twice the workers cost 15% of that, and 31 requests failed in their last minute. Memory still rose in the two larger runs.

In an earlier run with 1,000 workers, 90% of them stopped. Of 1,233 running batches, 140 ran again within 10 s and 256 within 30 s. That run had suffered three
host faults, and some of those batches had been leased twice. All cannot run within 10 s: rebuilding five members of 900 families
takes 22,500 CPU seconds, or 28 s of the 800 cores that remain.

## Less work for each batch and lease

Half of a follower's time went into decoding, checking, hashing and summing each batch's 550 counters and 52 records. These runs have 1,000 workers, one run each,
on a machine that other programs overloaded. The agents then wait for a core for up to a quarter of their time, so **only the CPU time is comparable**, and only roughly.

| Change, added to the previous ones | Load average on 32 vCPUs | Agents' ms for a sampled batch, third minute | Use, third and fourth minute | Committed, million shots a second, fourth minute |
|---|--:|--:|--:|--:|
| Before | 29 to 43 | 0.82 | 85 and 74% | 30 |
| Workers pack each batch's counters and digests | 33 to 36 | 0.68 | 93 and 77% | 46 |
| No timeout for each read, one decompression of a plan, smaller garbage collections, a GIL switch interval of 0.2 ms | 23 to 38 | 0.70 | 93 and 78% | 50 |
| Leases stay long while their user has further work, and a lease is shared for reuse as a whole or not at all | 48 to 87 | 0.51 | 97 and 76% | 32 |
| The final [placement](one-sweep-on-many-workers.md) | 49 to 92 | 0.58 | 92 and 80% | 30 |

In the last run, the fifth minute fell to 56%, reads had a p99 of 3.3 s, and the largest agent had 1,306 MiB. **The targets are still missed**, and no quiet machine was available.

- The third row gained nothing measurable. Its collections take 30 to 100 ms instead of 50 to 200, but 5% of the time instead of 2%.
- Half of all leases had 1 to 3 batches, because each left half of the remainder to the family's other machines. That only matters at the end of all work.
- Batches were shared for reuse one by one, within a rate. Each such batch split the sums of its neighbors.
- A worker could also sum its whole lease, with a linear checksum of each batch for the audit. That would take another quarter off a follower,
  but lose a lease's finished batches with its worker. It was not built.

The replication relays were removed meanwhile. Only clusters of more than ten hosts used them, and workers now provide the scale. They are in commit 0ec6debd.

## Open

- Workers' connections and clients' reads still share the replicating event loop. Workers arrive on the client port, and a TLS session cannot move to another
  process, so a separate process would have to serve that whole port.
- All families of a cold start end together, in the fourth and fifth minute. Audits, commits and new plans then take the leader's credit for grants.
- The leader had 248 of the 1,000 workers, where 70 were intended. They cost a fifth of its time. Timeouts at the overloaded followers may be the cause.
- With 500 workers, each had 21 configurations running, where 10 to 15 would do. They enlarge statuses, reads and memory.
- The simulated workers do not preempt, so this benchmark's first results are too slow.

## On a quiet machine, at 476eefff

`many_workers --periods 4` ran three times on 24 of a Zen 3's 32 vCPUs, while the forecasts' benchmark used the other 8. The vCPUs waited for their host for 202, 1 and 71 s.

| Minute | Use | Committed shots | Agents' cores |
|---|---|---|---|
| 2 | 63, 97, 98% | 2, 9, 11% | 0.6 to 1.0 |
| 3 | 95, 99, 86% | 21, 58, 43% | 0.7 to 1.0 |
| 4 | 86, 86, 76% | 58, 84, 67% | 0.8 to 1.0 |

There was no election, and commits paused for at most 2.8 s. Use falls in the fourth minute, when windows close and two of the three agents fill their core. So the
one event loop of each agent is still the limit. Reads had a p99 of 1.3 to 3.2 s.
