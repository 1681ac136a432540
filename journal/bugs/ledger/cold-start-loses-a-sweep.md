# A cold start lost an acknowledged sweep

**Found by** a tester (a model), from a limit that the promises admitted.

**Symptom.** Three of five hosts acknowledged a sweep. All stopped, two of the three disks were rolled back, and the third host started
late. The other four began an epoch after 3 s, and the late host then overwrote the only copy without a trace.

**Cause.** A cold start needed one intact host more than a majority, which covers one old disk, and waited only 3 s for the rest. Replacing a
record assumed that it could not have been acknowledged.

**Fix.** `Poll.find_failure_reason` now requires that the absent hosts and a largest minority of the possibly old disks are together no majority.
`Replica` also calls `save_fork` before another history replaces an applied record or a pending request of a user, by records or by a snapshot,
which covers a mistaken `cluster recover`. A replaced pending batch alone is not saved, since it is computed again with the same bits.
A host with an empty replica no longer collects its blobs, which may be all that is left beside `corrupt-replica.sqlite`.

**Tests.** `test_cold_start_waits_for_the_only_disk_with_an_acknowledged_sweep`, `test_sweep_that_a_wrong_recovery_drops_is_saved_as_a_backup`,
and the simulation, which now rolls back any minority of the disks.

**Cost.** After a power loss, and at a new cluster's first start, five hosts need all five instead of four, or else `cluster recover`. Restarts
without a reboot need fewer than before: see `bugs/ledger/bare-majority-after-a-crash.md`. A failover that drops an unacknowledged submission leaves a
fork, because a host cannot tell it from an acknowledged one.
