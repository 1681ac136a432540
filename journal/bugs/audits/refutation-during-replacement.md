# A cancellation kept counts that were refuted during another replacement

**Found by** a tester (a model). A plug-in was edited, an audit then refuted a worker, and the user cancelled. The result kept 0 errors in
20,480 shots, where 1.5% is right.

**Cause.** A replacement for a new decoder or engine deleted the original's open audits, so a refutation did not find it. One that did find
it was ignored.

**Fix.** The original keeps its audits until it adopts the new counts. A refutation marks the running replacement, which then outlasts a
cancellation.

**Test.** `tests/ledger/test_audits.py`: `test_a_refutation_during_another_replacement_outlasts_a_cancellation` and
`test_a_refutation_finds_counts_whose_replacement_was_cancelled`.
