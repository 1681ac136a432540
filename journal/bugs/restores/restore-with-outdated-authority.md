# A restore accepted the join file of an earlier authority

**Found by** a model's review of the operator's commands. Client files of the backup's own authority then did not work, and its
hosts were not retired.

**Cause.** Only the hosts' addresses were compared, and a restored cluster reuses them.

**Fix.** A backup's `source.json` names its authority, which the join file must have or succeed.

**Test.** `tests/deployment/test_data_directory.py`: `test_second_restore_needs_the_current_authority_and_retires_the_first`.

**Cost.** None.
