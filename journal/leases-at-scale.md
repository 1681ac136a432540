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

## Open

- A host decodes, checks, hashes and sums every batch in Python. That was the largest item of the last profile, at about a quarter of the leader.
  Workers could sum a lease themselves, but an audit of single batches would then not cover the sums. A process for each few hundred workers, which
  terminates their connections and sums, would keep that and take the work off the replicating loop. It is the next step.
- With 500 workers, each had 21 configurations running, where 10 to 15 would do. They enlarge statuses, reads and memory.
- The simulated workers do not preempt, so this benchmark's first results are too slow.
