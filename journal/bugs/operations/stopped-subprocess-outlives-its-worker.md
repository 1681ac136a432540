# A stopped subprocess outlived its worker (open)

**Found by** a tester (a model), who listed the processes that remained after the [promise check of 0.5.0](../../promise-check-0.5.0.md). There was one, of an excluded worker.

**Cause**, inferred from its state: it was stopped, had no CPU time, and still had the control socket that a task closes first. The fork server reports a child's ID at once,
and preemption may send SIGSTOP before the child has called `exit_with_parent`. Nothing ends the child if its worker exits before it resumes. No result is affected.

**Not fixed**, because it was found after the release's last change to the source. `fork_child` should wait, on a pipe, until the child has called `exit_with_parent`.
That adds the child's scheduling delay to every fork, which needs measuring.

**Test.** `tests/worker/test_stopped_subprocess.py`, an expected failure.
