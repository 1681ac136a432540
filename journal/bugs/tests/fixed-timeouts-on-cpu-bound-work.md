# The fault tests gave CPU-bound work a fixed 120 s

**Found by** the step `expire` of `tests/faults/test_workers.py`, which took 113 of its 120 s at a load of 55 on 32 vCPUs. A tester (a model) then made it fail at a load of 67.
Three of four runs of random faults failed too, with "a sweep does not end".

**The system does not wait.** We sampled the workers' threads 20 times a second, and read their `schedstat`. These are single runs with seed 1, beside two other clusters on 5 vCPUs.

| Step `expire` | Load | Wall time | Workers' CPU time | Samples with a runnable thread | Result |
|---|--:|--:|--:|--:|---|
| Fixed limit | 67 | 126 s | 60 s | 94% | Timeout at 30 of 39 runs |
| New deadline | 89 | 188 s | 74 s | 91% | Passes |
| New deadline, with the defect `lost-lease` | 66 | 126 s | 4.5 s | 3% | Timeout after 120 s and 0 steps |

One worker of one core must end an estimate of 39 runs, which takes 26 CPU seconds alone, and shares its time with two users who never stop submitting. The three random runs
failed on the same estimate, and each had committed runs within the last 70 s. With the new deadline, their seeds pass.

**Options.**

| Option | Why not |
|---|---|
| A higher limit, or a smaller estimate | It fails at some higher load, and finds a hang later. |
| 120 s without any progress of the cluster | The other users' progress would hide a stuck sweep. |
| 120 s without progress of that sweep | It accepts a sweep that advances only whenever a lease times out, which the old limit did not. |
| A limit on CPU time plus idle time | CPU time itself rose by a quarter with the load, and hosts' subprocesses come and go. |

**Fix.** Each awaited sweep has its own `Deadline` of 120 s. A committed batch or run adds 10 s, but the deadline is never more than 120 s away. A hang is found as soon as before, and so is,
after 170 s, a sweep with one step every 30 s. What it newly accepts is a sweep that takes over 120 s at an average of about 10 s a step or less. Workloads, seeds and `LIVENESS_TIMEOUT_S` are unchanged.

A [later check](../../control-check-0.5.0.md) narrowed this: only the runs of estimates count, and no wait exceeds 600 s.

**The same kind.** Four other waits could be behind an estimate.

| Wait | What counts as progress |
|---|---|
| For a new sweep's first batch | The sweeps that were open before, since each writer first ends its own |
| For the final state on each host | That sweep |
| For a faulty copy of a worker to get work, and for its exclusion | The open sweeps and the next 12. Its fault may need a batch, and none exists while all writers wait for estimates. One such wait took 80 s. |

The other waits cover at most a few CPU seconds, and keep the fixed limit.

**A false lead.** One run failed because the paused worker got SIGHUP. The shell that had started pytest in the background had ended. A stopped `sleep` got the signal in the same way, so start such runs with `nohup`.

**Test.** `tests/faults/test_liveness.py`, on a simulated clock.
