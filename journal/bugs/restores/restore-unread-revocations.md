# A restore revived a token whose revocation was recorded

**Found by** a tester (a model). A revoked token worked again after a restore without `--keep-authority`, if it was revoked in an
earlier restore of the same backup, or if the backup came from 0.3.0.

**Cause.** The restore read only the record of the backup's authority. An earlier restore has another one, and a backup of 0.3.0
names none.

**Fix.** Such a restore reads all of the user's records. Tokens are random, so those of unrelated clusters match nothing.

**Cost.** A user who is revoked in a trial restore is also revoked in later restores without `--keep-authority` on that machine.
[A later fix](trial-revocation-repeated.md) limits that to earlier backups.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`:
`test_plain_restore_repeats_every_recorded_revocation`.
