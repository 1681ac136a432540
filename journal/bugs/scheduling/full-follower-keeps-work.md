# A follower with a full disk kept its batches

**Found by** a tester (a model). A sweep did not end until that host had space again.

**Cause.** A lease ends once its host's replica has its results. That replica could not advance, but the host went on sending
updates, so the leader kept its leases. [The earlier fix](stalled-follower-keeps-work.md) covered only a disk that hangs.

**Fix.** A follower whose writes fail sends no updates, so the leader gives all of its work away.

**Test.** `test_a_follower_that_cannot_write_keeps_no_lease`.

**Cost.** After one failed write, a follower gets no lease for 2 s.
