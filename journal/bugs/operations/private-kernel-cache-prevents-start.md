# Another account's kernel cache prevented a start

**Found by** a tester, which is a model. With `~/.cache/qpunet` private to another account, as after `sudo -u`, `cluster up` exited with a `PermissionError` of its compiler process.

**Cause.** The user's own cache is still read when it cannot be written, and `Path.glob` raises if it cannot be read either.

**Fix.** Such a directory counts as empty. It costs nothing.

**Test.** `test_a_cache_of_another_account_is_passed_over` in `tests/kernels/test_cache.py`.
