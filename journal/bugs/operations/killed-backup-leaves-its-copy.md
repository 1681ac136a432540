# A killed backup left its partial copy for good

**Found by** a tester (a model), on real processes.

**Symptom.** After SIGTERM or SIGKILL, `tmp*.partial` stayed beside the output, up to the ledger's size each time. By the code, a killed agent left the same of a fork on the host's own disk.

**Cause.** The directory has a random name, and only its writer deleted it.

**Fix.** The writer holds a lock in `qpunet-*.partial`, and every writer first deletes the unlocked ones beside its target. Without file locks, nothing is deleted.

**Test.** `test_backup_deletes_the_copy_of_a_killed_one_but_not_of_a_running_one`.

**Cost.** None.
