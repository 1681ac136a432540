# One damaged circuit blocked the backup and restore of every sweep

**Found by** a tester (a model), on a cluster of one host.

**Symptom.** After one flipped byte in the only copy of a circuit, `backup` and `restore` both failed, and named only a digest.

**Cause.** Both required every blob, although hosts tolerate a lost one.

**Fix.** If every member answers that it lacks a blob, `backup` writes the rest, lists the digest in `lost-blobs.txt`, names the sweeps and fails.
`restore` does without the listed blobs, and the new cluster's first record fails the work that needs them. Any other missing blob is still refused, since the
copy of the backup may be incomplete, and the message says how to list it.

**Limit.** The ledger still refers to the blob, so a host is admitted only once all members have said that they lack it. Deleting the sweep ends that.

**Test.** `test_lost_circuit_blocks_no_backup_or_restore_of_the_other_sweeps`. **Cost.** None without a loss.
