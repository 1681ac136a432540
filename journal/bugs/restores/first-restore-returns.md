# The first restored cluster returned after a second restore

**Found by** a tester (a model). Both restores used one saved `join.json`, and four of the first one's five directories still
started.

**Cause.** The second cluster named only the original as its predecessor.

**Fix.** A restore looks up this machine's record of the cluster that has replaced the given one, and succeeds that one too. Reading
the record no longer fails for a user without a home directory.

**Test.** `tests/deployment/test_replaced_directories.py`: `test_second_restore_with_the_same_join_file_retires_the_first`.

A second tester (a model) found that, without the original directory, the first restore's revocations were lost. Its directory now
counts as a former one: `test_second_restore_repeats_the_revocations_of_the_first`.

The same tester found that a restore that was never started overwrote the record. It now lists every restored directory.
