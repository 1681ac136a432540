# One read of outcome counts stalled the leader

**Found by** a tester (a model), with 300 configurations of a 16-qubit circuit without observables.

**Symptom.** Other users' tiny jobs took 11 to 15 s, the leader was deposed, and the agent reached 1.6 GiB for a reply of 412 MiB.

**Cause.** Each result's 65,536 outcomes were formatted on the event loop, in 130 ms, and the whole reply was built in memory.

**Fix.** Large results are encoded in a subprocess, and replies stream. See [the design and its cost](../../request-scheduling.md).

**Tests.** `test_reading_outcome_counts_does_not_hold_the_event_loop` and `tests/host/test_streamed_replies.py`.
