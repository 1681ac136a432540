# Rotating a log filled the disk

**Found by** a tester (a model).

**Symptom.** With 20 MiB free, a log that passed 64 MiB took all the space, and no host committed any more.

**Cause.** The watchdog kept the partial copy after the write failed, never truncated the log, and tried again five times a second.

**Fix.** The log is always truncated. It is copied only if 256 MiB then remain free, and a failed copy is deleted.

**Cost.** On a nearly full disk, the earlier lines are lost.

**Test.** `tests/operations/test_log_rotation.py`.
