# A forked child's exit released its parent's `LocalCluster`

**Found by** a tester (a model). After `os.fork` and `sys.exit`, a second user's end stopped the cluster inside the parent's
`with` block.

**Cause.** The child finalized the generator that holds the users' lock, and so changed the `flock` that it shares with its
parent.

**Fix.** Only the process that took the lock releases it.

**Test.** `tests/client/test_client.py`: `test_a_forked_child_leaves_its_parents_user_lock`.

**Cost.** None.
