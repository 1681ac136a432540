# A failed allocation deleted an intact circuit

**Found by** a tester (a model).

**Symptom.** Under an address space limit of 1 GiB, downloads of a circuit of 40 MB made an agent log "corrupt or missing" and unlink the file. With one host it was gone for good.

**Cause.** Zstandard reports a failed allocation with the same exception as invalid data, and a blob that failed verification was deleted at once.
The same exception could reject an entry on one replica only, or a worker's valid plan.

**Fix.** `translate_allocation_errors` turns it into `MemoryError` for blobs, records, rows, entry parts and plans. A read of a blob then counts as unavailable.
A file that fails verification stays, as an unreadable one did, until a copy replaces it or nothing refers to it. It is present again once a read verifies it.
SQLite's check of the schema and the reader of a downloaded snapshot no longer take a lack of descriptors or space for corruption.

**Cost.** A damaged file keeps its space until its repair.

**Tests.** `test_failed_allocation_is_not_corruption` and `test_file_that_fails_verification_is_kept_until_nothing_references_it`.

Repeating the case showed that a failure to start a thread also ended the loop of the reserve, and would end the disk's probe and the scrub.
They now try again: see `tests/replication/test_disk_reserve.py`.
