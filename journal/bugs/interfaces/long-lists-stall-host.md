# A sweep with long lists stalled hosts

**Found by** a tester (a model), with 12 configurations that each had 3.9 MB of `network.topology`. A benchmark of every route then showed the same for their submission.

**Symptom.** During one download or rerun, another user's list took 7 to 13 s, and the leader was deposed.

**Cause.** Each stored configuration was validated on the event loop, and the archive was built in the agent. The scheduler and the forecasts decoded every list too.

**Fix.** Reruns, archives and the comparison of a repeated submission run in a subprocess, and scheduling only hashes long lists. See [the design and its cost](../../request-scheduling.md).

**Tests.** `test_a_stored_sweep_is_not_validated_on_the_event_loop` and `test_the_scheduler_decodes_no_long_list_and_still_tells_such_lists_apart`.
