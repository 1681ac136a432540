# A second trial restore renewed the first one's revocation

**Found by** a tester (a model). A user was revoked only in a trial. A later backup of the real cluster restored with that user, until
a second trial of the older backup had run.

**Cause.** The second trial repeated the revocation, and its hosts recorded it as their own, with a new time.

**Tried and reverted, so this bug is open.** In 1e1d3a7, `restore` listed the users whom it revoked only because of other copies' records in a file of
the ledger directory, and hosts left those out of their records. That [revived a token](inherited-revocation-not-recorded.md), which is worse.

**Rejected.** Dating a token by its earliest record would miss a second, deliberate revocation in the real cluster.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`: `test_second_trial_does_not_renew_the_first_trials_revocation`, an expected failure.

## Still open: a backup from before the trial's revocation

Judged from the code, and not built: treat a copy as a trial if the backup's cluster ran after it. A restore without `--keep-authority`
stops no former host, so a real replacement leaves the same evidence if a former host is forgotten, or started once more after the
replacement is lost. That rule would then revive a token. A user who is revoked by mistake is named, and can be added again.
A trial with its own `$XDG_STATE_HOME` has no such effect.

`test_backup_taken_before_a_revocation_in_a_trial_restore_keeps_the_user` in `tests/deployment/test_revocation_records.py` shows both.
Its first form was wrong: the backup's own cluster had revoked the user too, so only a restore that revives tokens could have passed it.
