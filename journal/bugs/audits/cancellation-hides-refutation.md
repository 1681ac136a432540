# A cancelled configuration showed refuted counts as final

**Found by** a tester (a model). After a refutation and a cancellation, in either order, a result had 0 errors in 323,584 shots and only the
reason "cancelled by admin". It later became 4,786 errors.

**Cause.** The ledger stores one reason, and that of the cancellation replaced that of the refutation.

**Fix.** While a cancelled configuration's counts await their replacement, every reply adds the reason that a running one has.

**Test.** `test_refuted_counts_of_a_cancelled_configuration_have_a_reason`.

**Cost.** None. The state stays `cancelled`, since a cancellation must not appear to be undone.
