# A paused host failed an estimate with a nondeterministic plug-in

**Found by** a tester (a model). One agent of three was paused for 8 s, and the estimate ended as `failed` and `disputed`.

**Cause.** The paused host's run was leased again, and both results reached the ledger, which took any difference for a fault.

**Fix.** An entry says whether its result is reproducible. A plug-in's is so only if it awaited an audit, which a declared nondeterministic one never does.
Any other second result is a plain duplicate. The same field keeps the new comparison of errors from bringing this bug to batches.

**Test.** `test_a_random_decoders_second_run_disputes_no_estimate` in `tests/ledger/test_disputes.py`, and
`test_a_plugins_counts_are_compared_only_after_an_audit` in `tests/scheduler/test_held_results.py`.

**Cost.** Ledger format 10.
