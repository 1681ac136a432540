# Many circuit files kept every host's event loop busy

**Found by** a developer (a model), from a tester's lead on deleting 10,000 circuit files.

**Symptom.** With 100,000 stored files, the checks that a host runs every second took 0.45 s of CPU time on its event loop. The first report of users' storage took another 1.4 s.

**Cause.** Each second listed the directory, and ran two Python loops over all blobs. The report read the size of each file.

**Fix.** Each second probes 1,000 files, and lists the directory only if one is gone. The loops are set operations, and sizes are read at the start.
The checks now take 0.19 s, which is still linear, and the report 0.15 s. These are single timings of the functions, on an overloaded machine.

Deleting a sweep of 10,000 files on three hosts then caused no election, and the slowest read took 0.28 s.

**Cost.** A single deleted file among 100,000 is noticed within 100 s instead of 1 s, or when it is read. A start takes 0.3 s longer.

**Tests.** `test_a_deleted_file_is_found_without_listing_the_directory_before` and `test_retention_starts_when_the_last_reference_ends`.
