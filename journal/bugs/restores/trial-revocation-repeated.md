# A revocation in a trial restore was repeated in every later restore

**Found by** a tester (a model). A user was revoked in a trial restore only. A restore of a later backup of the real cluster
revoked that user too, and printed nothing.

**Cause.** A restore without `--keep-authority` applied every record of the machine, and a copy of a cluster shares its tokens.

**Fix.** A backup stores its start time, in version 3 of `source.json`. The record of another lineage is skipped if its last change
is earlier. That time is capped at the backup's first restore on the machine, so a clock that is ahead cannot hide the revocations
of that restore. `restore` names the users concerned in both cases. Comparing ledger positions was rejected: it would revive tokens when
an operator restores an older backup first and a newer one afterwards.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`: `test_backup_taken_after_a_revocation_in_a_trial_restore_keeps_the_user`
and `test_backup_from_a_fast_clock_keeps_the_revocations_of_its_first_restore`.

**Cost.** With an earlier backup, or one without a time, a trial cannot be told from a real restore, so the user is still revoked.
A revocation in the restore of another backup is skipped, with the warning, if the backup's clock was ahead by more than the time between them.
