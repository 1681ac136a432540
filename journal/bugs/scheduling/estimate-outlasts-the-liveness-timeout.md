# An estimate outlasted the liveness timeout of `worker-faults`

**Found by** the scenario `worker-faults`, seeds 1 and 2, on a machine with a load of 50 to 68 on 32 vCPUs. Both failed at the action `expire`, which leaves
one worker of one core to end every open sweep within 120 s. `workers-network-3` failed in the same way at `cut inbound`.

**The scheduler did not wait.** One open sweep has an estimate of 39 runs. The worker repeats about 8 of them in audits, and a run took 1.05 CPU seconds.
That is 49 s. Three users share the core equally, so the estimate needs about 147 s even if the worker gets a whole core. The history agrees: seed 1 committed
27 runs in 108 s, with about 4 audits, which is 3.5 s for each. Our first guess, a starved core, was thus only a part of the cause.

**Cause.** 85% of a run went to the walks in `return_times.py`. A move replaces or moves 40% of a shot's faults, and these shots have few. So
half of all moves changed nothing, and each such shot was still weighted and decoded again.

**Fix.** A walk tests only the shots that a move has changed. The random numbers and every value of a run but `decode_count` stay the same.

| | Before | After |
|---|--:|--:|
| CPU seconds of runs 1 to 4, alternately | 1.12, 0.96, 0.96, 1.06 | 0.89, 0.59, 0.64, 0.71 |
| Shots decoded in run 1 | 110,864 | 53,793 |
| `expire`, seed 1 | Timeout, at 28 of 39 runs | 92 s |
| `expire`, seed 2 | Timeout, at 37 of 39 runs | 75 s |

The last two rows are one run each, at a load of about 50 after the fix. They include slices instead of `np.hsplit` in `classify_shots`, which had 5% of the profile.

**Not built.** Without the windows that close early to show progress, 3 of the 47 runs would go. Decoding before weighting would save about 0.1 s a run here,
but costs slow decoders the shots that the weight rejects.

**Remaining margin**, which [deadlines that count progress](../tests/fixed-timeouts-on-cpu-bound-work.md) have since made irrelevant. The wait still grows with the CPU time of a run, and with other load on the worker's core. After the fix:

| Run | Load about 55, with other clusters on the same 8 vCPUs | Load about 37 |
|---|--:|--:|
| `expire` in `tests/faults/test_workers.py`. The timeout covers all but its first 6 s. | 119 s | 69 s |
| `cut inbound` in `workers-network-3`, which has four users and faults of hosts | Timeout, at 34 of 39 runs | 98 s |
