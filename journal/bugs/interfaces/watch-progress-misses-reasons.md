# `watch_progress` missed a change of only the reason

**Found by** a model, by reading. A caller never saw why a configuration had begun to wait.

**Cause.** It compared only `revision` and `uncommitted_shots`, and a wait's reason is not in the ledger.

**Fix.** It also compares the configurations' rows. `stream_results` still reads results only for a new revision.

**Test.** `test_watch_progress_yields_a_change_of_only_the_reason`.

**Cost.** None.
