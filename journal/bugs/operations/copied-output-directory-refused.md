# The cluster of a copied output directory did not start

**Found by** a tester (a model) of [the synced position](../ledger/lost-commits-are-served.md). No release had this bug.

**Cause.** A copy that is made during a run takes the ledger before `identity/`, so its position is ahead of its ledger. The files are then exactly those of a ledger that lost commits.

**Fix.** The position's file records its own inode number. A cluster with temporary keys, which is that of `run` or `solve`, deletes a copied one when it starts. Such a ledger has no token to revoke,
and `run` submits again what it lacks. The original keeps the check, also after a rename.

Four copies of a running `run` with three hosts then gave three identical results, and one demand for `cluster recover`, because one ledger was torn. The first start of such a copy now recovers by itself.

| Rejected | Why |
|---|---|
| Ignoring the position of every copy | Copying a shared cluster off a failing disk would hide lost commits, revocations among them. That copy still names `cluster restore`, which opens it. |
| No position in output directories | A damaged log would drop the original's sweeps silently. |
| The path instead of the inode | A rename would count as a copy, and a copy to the same path of another machine would not. |

**Test.** `tests/cli/test_repeated_run.py`: `test_a_copy_that_was_made_during_a_run_starts` and `test_a_copy_with_one_torn_ledger_of_three_starts`, and `tests/replication/test_copied_directory.py`: `test_only_the_position_of_a_copy_is_deleted`.

**Cost.** On a file system whose inode numbers change with each mount, an output directory loses the check after a reboot.
