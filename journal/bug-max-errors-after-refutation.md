# After a refutation, `max_errors` ends later than a new run (open)

**Found by** a tester (a model). A worker undercounted errors and was refuted. With `max_errors = 100` the configuration completed with 65,536
shots and 1,004 errors instead of 8,192 and 134, and with no `reason`. Those counts are correct for their shots, but a new run differs.

**Cause.** A worker's batches are shown before their audit, and `committed_shots` must never fall. So a replacement covers at least the
shots that were shown. Once too long a prefix has been shown, no result can keep both promises.

**Options.** Neither was built.

- Let `committed_shots` fall. That breaks the other promise.
- With `max_errors`, hold a worker's batches until their audit. Audits would have to run in rounds, and the scheduler's batch limit, reuse and
  cancellation all read the counted prefix. A replay or a second refuted worker can also refute an audited batch, so the conflict would remain.

**Change.** This is no fix. Such a result now has a `reason` with the shots after which a new run ends, and docs/promises.md states the limit.

**Tests.** `tests/ledger/test_audits.py`: `test_only_a_replacement_beyond_the_shortest_prefix_has_a_reason`, and the expected failure
`test_a_replacement_with_max_errors_ends_at_the_shortest_prefix`.
