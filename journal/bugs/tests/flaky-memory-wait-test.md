# A test of batches that wait for memory failed under load

**Found** in a full test run at a load of about 100: a healthy batch of `test_members_beyond_the_memory_share_the_timeline_and_then_wait` needed two attempts.

**Cause.** The test was wrong. It cancels one of two hanging batches, whose decoder nodes are then killed. The other one starts again, on the only node that is
left until they return. A healthy batch on that node is rightly repeated. The test is about the wait for memory, and passed only if the nodes returned in time.

**Fix.** The test kills no node, and waits until both hanging nodes are known to be blocked. Its assertions are unchanged. It passed 12 of 12 runs, four at a time on two cores.
