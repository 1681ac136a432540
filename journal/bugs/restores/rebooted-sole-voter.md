# After a reboot, a data directory from a sole voter ran as a second cluster

**Found by** an earlier fault test. The [first fix](rolled-back-sole-voter.md) held only until the machine rebooted.

**Cause.** The index of the last change of members was kept in the data directory and in memory, and this fault resets both.

**Fix.** A host of a cluster of several machines also stores that index in the user's state directory. If that is rolled back too,
[clients remember the generation](new-clients-use-obsolete-cluster.md), and the host refuses those that have seen the larger cluster.

**What no fix can cover.** Take a snapshot of the whole machine while the host is alone. In one history nothing joins and the machine
reboots. In the other, two hosts join and become unreachable, and the machine boots from the snapshot. The host reads the same bytes and gets the same
messages in both, from any client that never saw the larger cluster. So it either serves in both, or no cluster of one host resumes after
a power loss, which P1 promises. Only a witness outside the machine could tell them apart, and such a cluster has none.

**Test.** `tests/replication/test_split_brain.py`: `test_rebooted_machine_from_a_sole_voter_does_not_serve_alone`.
`test_snapshot_of_a_sole_voters_whole_machine_does_not_serve_alone` is expected to fail.

**Cost.** One small file for each host. A reboot no longer lets such a directory start alone on purpose; restore its ledger instead.
