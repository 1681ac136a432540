# No deletion frees a follower whose disk filled while the others stored more (partly open)

**Found by** a tester (a model). With every sweep deleted, the replicas had 0, 98 and 0 MiB after 75 s. Release 0.5.0 is stuck too.

**Cause.** Each cancellation released a part of the reserve, and the follower spent it on the missed records before it reached the deletions.

**Fix.** While the hosts with space are a majority, a full host releases nothing on request, and the leader keeps no log for it. It then copies only the rows that differ, once the leader's replica is the smaller.

**Still open.** The missed rows that were not deleted must fit half of the reserve, since they are stored in the transaction that removes the others.
A follower could discard its replica instead. That was rejected: with three hosts, the loss of one more disk would then need a forced recovery.

**Cost.** Each cancellation and deletion makes two more calls from every host to the leader.

**Tests.** `check_deletions_free_a_follower_that_missed_new_sweeps`. `check_deletions_make_space_for_the_sweeps_that_a_follower_missed` is an expected failure.
