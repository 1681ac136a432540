# A restore into the backup copied the backup about 90 times

**Found by** a tester (a model). It ended with "File name too long".

**Cause.** The restore copied everything under the backup, its own output included.

**Fix.** It refuses such a target, and the ledger of a running host. It copies only the replica and its blobs.

**Test.** `tests/deployment/test_data_directory.py`: `test_restore_that_keeps_the_authority_revokes_no_user`.

**Cost.** None.
