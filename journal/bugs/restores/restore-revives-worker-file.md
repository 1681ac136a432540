# A restore made a revoked worker file valid again

**Found by** a tester (a model), who reviewed the rule for a trial's revocations.

**Cause.** That rule skips what another copy revoked before the backup, and named only the users concerned.

**Fix.** Revocations of worker files are always repeated, since a new file is cheap.

**Test.** `test_restore_revokes_a_worker_file_that_another_copy_revoked`.
