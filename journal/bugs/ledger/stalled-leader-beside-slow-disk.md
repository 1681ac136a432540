# A leader with a hung disk stayed beside a slow follower

**Found by** a tester (a model), after the [first fix](stalled-disk-stops-the-cluster.md). Nothing committed for 130 s.

**Cause.** A leader gave way only to a majority without any sync of over 1 s in the last 10 s.

**Fix.** After a write has been open for 30 s, slow disks count as better too.

**Test.** `tests/replication/test_partial_failures.py`: `test_leader_with_a_stalled_disk_gives_way_to_slow_disks`.
