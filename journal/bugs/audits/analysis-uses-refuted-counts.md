# Merges and fits used counts that the cluster had refuted

**Found by** a tester (a model). `merge` printed a rate below 1.1e-5, where 1.5e-2 is right. A longer refuted run also displaced a correct
one of its seed.

**Cause.** Only `reason` showed the refutation, and the analysis did not read it. A `failed` configuration did not get that reason at all.
One whose worker had ignored an impossible budget ended as `failed`, not `refused`.

**Fix.** A merge drops a refuted run if it has any other. A refuted row has no figure in comparisons and fits, and no row in sinter's CSV. A
failed configuration gets the reason, and a rejected plan's refusal is kept. Deleting the counts was rejected, since `committed_shots` must
never fall.

**Test.** `tests/analysis/test_merging.py`: `test_refuted_counts_are_neither_pooled_nor_compared`, and `tests/ledger/test_audits.py`:
`test_refuted_counts_of_a_failed_configuration_have_a_reason` and `test_a_rejected_plan_without_an_alternative_is_refused`.
