# A full garbage collection deposed a large leader

**Found by** a developer (a model), with 2,000 simulated workers.

**Symptom.** A full collection took 1.4 to 2.9 s in an agent of 1 GiB, and a leader is replaced after 1.25 s of silence.

**Cause.** It scans every object, and cannot be interrupted. Since [the fix of agents' memory](agent-memory-grows.md), growth by half started one, also while a new leader loaded its queue.

**Fix.** The last full collection's CPU time for each byte predicts the next one, which is skipped if that exceeds 0.4 s. The garbage of such an agent is freed without one:

- New objects are no longer frozen unscanned. They are collected within 1% of the time, but at least every 4 s.
- Their survivors, such as open connections, are collected once a minute, or sooner if that would take 0.2 s. They are frozen only once it takes 0.1 s.

A cycle that was frozen while in use still needs a full collection. A former term's scheduler is the large case, so a former leader runs one once another host leads.
So does any agent beyond a quarter of the machine's memory. Both pauses can be long, and are a known issue.

With 400,000 queued configurations, the leader's longest collection took 0.31 s, and those beyond 400 MiB took 0.11 s. The run with 2,000 workers was not repeated.

**Cost.** With 400 simulated workers, all collections took 1.4 to 2.0 s of each agent in 80 s, and the longest 0.30 s. That is one run, while the heaps grew, and without a baseline.

**Tests.** `test_a_large_leader_frees_garbage_in_short_collections` and `test_cyclic_garbage_stays_within_the_agents_memory`.
