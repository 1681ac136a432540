# Estimates and replays hung after a cache's files were deleted

**Found by** two testers (models). After `find CACHE -type f -delete`, an estimate stayed `running` for good, and `samples` never
answered.

**Cause.** Only the directory's existence was checked, so each retry used the empty directory again.

**Fix.** A missing file fails the verification of [the program cache](damaged-program-cache.md), which rebuilds the directory.

**Test.** `tests/worker/test_damaged_cache.py`: `test_an_estimate_continues_after_its_files_are_deleted` and
`test_samples_are_replayed_from_rebuilt_programs`.
