# `run` in a moved output directory dropped its estimates

**Found by** a tester (a model). After `run`, `estimate` and `mv`, the same `run` overwrote `results.json` with a new sweep that
had no estimates.

**Cause.** The directory's absolute path was part of the idempotency key.

**Fix.** The first `run` stores its scope in `.runs/scope`, which moves with the directory.

**Test.** `tests/cli/test_repeated_run.py`: `test_a_moved_output_directory_keeps_its_estimates`.

**Cost.** None.
