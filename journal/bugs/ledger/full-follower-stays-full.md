# No deletion frees a follower whose disk filled while the others stored more (open)

**Found by** a tester (a model). With every sweep deleted, the replicas had 0, 98 and 0 MiB after 75 s. Release 0.5.0 is stuck too.

**Cause.** Each cancellation releases a part of the reserve, and the follower spends it on the missed records before it reaches the deletions.

**Fix.** None yet. The proposal: a host without its reserve that is behind a serving majority stores no records, and releases space only for a smaller snapshot. It changes the protocol, so it needs its own fault tests.

**Cost.** None.

**Test.** `check_deletions_free_a_follower_that_missed_new_sweeps`, an expected failure
