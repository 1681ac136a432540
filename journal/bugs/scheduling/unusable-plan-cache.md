# An unwritable or vanishing plan cache hung `run` and failed `plan`

**Found by** two testers (models). `run` stayed at "compiling" when the cache could not be created, and `plan` failed when it was
deleted at the wrong moment.

**Cause.** The directory and the lock file were created outside the block that made the cache optional.

**Fix.** No `OSError` of the cache is a failure: the stage is built without it.

**Test.** `tests/compiler/test_stage_cache.py`: `test_directory_that_cannot_be_created_is_no_failure`.
