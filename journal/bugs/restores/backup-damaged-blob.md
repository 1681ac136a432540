# One damaged circuit file made every backup fail

**Found by** a tester (a model). One flipped bit on one host of three gave "lacks blob" until the hourly verification.

**Cause.** The backup asked only one host.

**Fix.** It takes each blob from any member that has a correct copy.

**Test.** `tests/deployment/test_backup.py`: `test_backup_takes_a_damaged_blob_from_another_host`.

**Cost.** None.
