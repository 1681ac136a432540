# The unreleased speed work

Commit 07e0bb3 holds a faster engine and four fixes that were written after 0.3.0. CI refused it, because of a
[flaky test](bugs/tests/flaky-planted-defects.md). Nobody had tested that engine independently, and it added entries to ledger format 4 in
place. Commit 755b8f9 therefore restores the tree of 0.3.0.

The fixes for hidden codes in estimates, for `bp-ensemble`'s long chains, for reused batches of a refuted worker and for the
dashboard's position were then made again, one at a time. The engine that is now called 4 shares only its number with that of 07e0bb3.
