# Purging a copy and its source in one step stopped every host for good

**Found by** a tester (a model), who deleted 1,874 sweeps in a row on three hosts. Two workers had computed their shared batches.

**Symptom.** All hosts failed on one committed `PurgeSweeps` with a `KeyError`, reloaded, and failed on it again. Two sweeps suffice.

**Cause.** A step removes a sweep from `purges` when its rows are gone, but from the holder pages only at the step's end. In between, it counted as a
live holder, and the next sweep of that step tried to pass a worker's record to it. That rejected the entry halfway, with rows removed and
no progress stored, so the next step looked for a missing row. The random test missed it: its steps had five rows, so none covered two sweeps,
and it never checked a purge's outcome.

**Fix.** A holder is live only if its sweep has no tombstone.

**Tests.** `test_one_step_purges_a_copy_and_then_its_source`. The random test now also has steps of 40 and 1,000 rows, unaudited runs and repetitions,
and no purge may be rejected. All six of its cases with the larger steps failed before the fix.
