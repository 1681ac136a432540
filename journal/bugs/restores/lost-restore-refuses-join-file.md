# The backups of a lost restored cluster refused the original's `join.json`

**Found by** a tester (a model). After deleting the record as advised, the operator still had to give up the newer data or all client files.

**Cause.** `restore` required the backup's authority in the join file's lineage, because only then can it retire that cluster. It could not tell
a lost descendant from an unrelated cluster.

**Fix.** `source.json` (version 2) names the original authority. A join file with that original is accepted once the operator has declared the
backup's cluster lost, by deleting its record. On a machine that never ran it, the first refusal creates that record. Accepting without
the declaration would leave live hosts that serve the same client files.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`: `test_original_join_file_restores_the_backup_of_a_lost_restore` and
`test_new_machine_restores_a_lost_restore_once_it_is_declared_lost`.

**Cost.** Files with the lost cluster's own certificate cannot be kept, because its key is gone. `restore` says so.
