# A damaged file beside the identity stopped a host

**Found by** a tester (a model), on real processes.

**Symptom.** With a zeroed `membership.json`, or a `revoked.txt` that was not ASCII, `cluster up` failed. With a changed index, the host never stood for election.

**Cause.** Both files only repeat the ledger, but were read strictly and without a checksum.

**Fix.** `membership.json` has a checksum from version 2 on, and a damaged one counts as missing. Damaged lines of `revoked.txt` are skipped. Every start rewrites
the revocations, and a host that has caught up replaces whatever differs from its ledger.

**Tests.** `test_damaged_files_beside_the_identity_are_rewritten` and `test_membership_is_read_in_both_versions_but_not_with_a_changed_index`.

**Cost.** Two small writes at each start.
