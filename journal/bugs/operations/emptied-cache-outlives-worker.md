# An emptied cache outlived its killed worker

**Found by** a tester, which is a model. After `--cache-dir` was emptied and the worker killed, the next worker left all 23 of its files.

**Cause.** The cache's directory was created again without the file `lock`, by which a successor finds it.

**Fix.** The worker restores the lock within 0.25 s, for one `stat` each time.

**Test.** `tests/worker/test_work_directory.py`.
