# A limit on threads failed configurations

**Found by** a tester (a model). With the agents at `pids.max` for 40 s, four configurations ended as `failed`. A unit test also showed a refused replica write that ran later, outside its lock.

**Cause.** "can't start new thread" is a plain `RuntimeError`, which counted as the work's own fault. And the thread pool queues a call before it starts the thread.

**Fix.** That error is transient. The replica cancels a call that got no thread. The tester proposed both changes.

**Cost.** None.

**Test.** `tests/worker/test_thread_limit.py` and `test_write_that_gets_no_thread_does_not_run_later`
