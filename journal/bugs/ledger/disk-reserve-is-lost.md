# The reserve for deletions was gone when it was needed

**Found by** three testers (models).

**Symptom.** On full disks, a deletion got 503 for over a minute in three cases: after a deletion with 200 MiB free, after a deletion while a sweep was running, and after agents had crashed.

**Cause.** The reserve was released whole below 256 MiB, to every writer, and for at least 60 s. It was an unlinked file, so it also ended with its process.

**Fix.** It is a named file, which is released in slices of 8 MiB, and only on a full disk. The leader holds back results until a majority has all of it again.
A cancellation and a start may release a slice too. A host that stops with little space keeps the reserve and etcd's files.

**Cost.** A host with an incomplete reserve reports `disk_failure`, although it can still record requests.

**Tests.** `check_deletions_work_after_a_deletion_and_a_crash` and `check_deletion_works_after_a_stop_on_full_disks` in `tests/replication/test_full_disks.py`.
