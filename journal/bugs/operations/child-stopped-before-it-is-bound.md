# A stopped subprocess outlived its worker

**Found by** a model, as a known issue of 0.5.0. A subprocess that was preempted just after its start stayed stopped, with its memory, once the worker had exited.

**Cause.** Its ID was known, and SIGSTOP could reach it, before it had asked the kernel to end it with its parent.

**Fix.** `fork_child` returns only once the child has done that, which it signals by closing a pipe.

**Cost.** A fork server waits for each child's first time slice.

**Test.** `tests/worker/test_stopped_subprocess.py`.
