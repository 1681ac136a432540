# After a refutation, `max_errors` ends later than a new run (partly open)

**Found by** a tester (a model). A worker undercounted errors and was refuted. With `max_errors = 100` the configuration completed with 65,536
shots and 1,004 errors instead of 8,192 and 134, and with no `reason`. Those counts are correct for their shots, but a new run differs.

**Cause.** A worker's batches are shown before their audit, and `committed_shots` must never fall. So a replacement covers at least the
shots that were shown. Once too long a prefix has been shown, no result can keep both promises.

**Fix.** With `max_errors`, the first batch of a worker that is not verified in the sweep is audited at once, and the prefix stops after that
worker's lowest batch until then. A correct run counts that batch too, since the batches before it are below the limit. Later batches still run,
and are held. The host records in the entry whether the worker was verified, because the ledger does not store that.

| Option | Verdict |
|---|---|
| Let `committed_shots` fall | Breaks the promise that counts never go backward. |
| Hold every worker's batch until an audit covers it | Not built. Audits would run in rounds for all workers, and a sample would still miss some faults. |
| Hold only behind an unverified worker | Chosen. |

**Test.** `test_max_errors_ends_at_the_shortest_prefix_despite_workers_that_drop_errors`.

**Cost.** The ledger has format 7, and stored entries apply as before. Each configuration with `max_errors` has one more audit for each worker
that starts it unverified, and shows no further progress meanwhile. If no host can run the decoder, no worker is verified, and in the worst case
every batch is audited.

## What no fix can cover

Let a reply show n shots below the limit. Then the engine or decoder is upgraded, and a new run reaches `max_errors` after m < n shots. The reply
was right, and nothing predicted the upgrade. The final count must be at least n, or it goes backward, and must be m to equal a new run. Only
showing no partial result, or failing the configuration, avoids that, and both are worse than correct counts of n shots. The same holds if a
worker's fault begins after its verification, unless every batch is computed twice before it is shown.

Such a result has a `reason` with m. See `test_only_a_replacement_beyond_the_shortest_prefix_has_a_reason`, and the expected failure
`test_a_replacement_with_max_errors_ends_at_the_shortest_prefix`.
