# `watch` exited with 0 after the deletion of a successor

**Found by** a tester (a model). It printed partial, superseded counts.

**Cause.** `superseded` was no failure, although a wait ends with it only in this case.

**Fix.** `watch`, `run` and `estimate` exit with 1, and the client names the deletion.

**Cost.** None.

**Test.** `test_a_sweep_with_a_deleted_successor_fails_the_wait`
