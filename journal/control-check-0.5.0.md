# Checking the fault tests and the control plane of 0.5.0

A tester (a model) who wrote none of the code read the last day's changes of both, and tried to break them. All figures are single runs on 4 shared vCPUs, at a load of 55 to 96.

## Did the fault tests become weaker?

Yes, through the [deadlines that count progress](bugs/tests/fixed-timeouts-on-cpu-bound-work.md).

| Defect | Before this check | Now | Evidence |
|---|---|---|---|
| An idle host commits a configuration's batches 14 s apart | Passes after 169 s, beyond the former 120 s | Fails at 120 s | Planted on a cluster |
| A livelock whose steps never end, such as `ineffective-audit` with the miscounting worker of `disputes-3` | The wait has no end | Fails at 600 s, after 924 steps | Planted on a cluster, run after the fix |
| A new sweep starves while older ones advance | Their steps extend the wait | Nothing extends it after the submission | Simulated clock |
| A worker that miscounts is excluded late | The steps of 12 further sweeps extend the wait | Nothing extends it after the first wrong result | Read only |

Every failure that had led to the deadlines was an estimate, so only the runs of estimates are steps now. Three scenarios then passed, and their waits had at least 81 s to spare.

**Still weaker than the fixed 120 s**, each up to 600 s:

- A sweep with an estimate passes at 10 s a run on average, even if the cluster idles between windows of runs. For 39 runs that is about 500 s. The clients cannot tell idling from a lack of CPU time.
- Estimates extend the wait for a faulty copy's first work, and for a writer's next submission. A worker that is starved for that long passes.

The checker's new rules only add violations, with two exceptions that only new sweeps and scenarios reach. An endless sweep is compared for 48 batches. In `disputes-3`, a disputed or deleted
sweep is checked only for order. The changed tests of the scheduler, the workers, replication and the hosts follow changed behavior, and are as strict.

## The control plane

| Change | What we tried | Result |
|---|---|---|
| The random batch in its own lease | 45 seeds on the real scheduler and ledger, with simulated machines. Elections, restarts, failed leases and lost auditors were aimed at half-ended audits. | Each released round had one auditor who computed all of it. The first 18 seeds had 314 split audits. |
| Balanced workers, and the same audits | `churn-summed-3`, with every host saturated, limits of 0, 1 or 10 workers, and a random batch in each window that can have one | 29 faults, 9,399 replies, no violation. No worker connected more than 9 times in 271 s. |
| Exclusion after a commit | `disputes-3`, with the same settings | 17 faults, 3 exclusions, 1 disputed sweep, no violation |
| A new leader's queue, and reads before bulk work | 9,120 configurations, 8,000 of them cancelled, and the leader killed three times | The others ended with exact counts in 90 s. No count fell in 1,647 reads from all hosts. |
| Garbage collection | Refused bodies of 1 and 20 MB and aborted uploads, beside sweeps of 2,000 configurations | No steady growth, and at most 374 MiB. Full collections in `disputes-3` found at most 4,672 objects. |
| Storage counts | `stored_bytes` and `freed_bytes` of a new sweep | 2,249,248 and 2,248,141 |
| The guard for Ctrl-C | Signals at random times | [One bug](bugs/interfaces/interrupt-repeats-after-its-guard.md), fixed |

**Read, but not reproduced.**

- The collector's budget has no bound on memory. More cyclic garbage makes a collection longer, and so the next one later. We found no request that makes enough of it.
- A worker that a full host had to accept is never moved again in that session. That is what keeps it from bouncing.
- Until a checkpoint, new sweeps share one mean row size, so a user's `stored_bytes` can be off. Nothing is enforced with it.

**Not tried:** more than a few real workers, and so a host that is saturated by itself.

**A false lead.** Two runs failed because we edited the source under them. Hosts refuse a worker with another source, and a changed source compiles the kernels again.
