"""Replication of the ledger: the protocol, its I/O driver, and etcd.

docs/architecture.md has the overview and the rules for restarts.

A *term* is the time for which one host leads. A host starts its term by replacing the leader's key
in etcd, in a write that fails if another host was first. Terms are numbered within an epoch, the
life of one etcd cluster.

All declared hosts vote from the first record on, and no change of members starts or ends with fewer
than two voters. So no host of a larger cluster has ever been a majority by itself. A declared host
copies the initial ledger from one that has it, and the first epoch is a cold start.

The leader calls each *follower* itself, so a cluster is meant to have 3 to 5 hosts. Each follower
beyond nine adds 0.6 ms to the pause between replication rounds, which bounds the leader's load.

A start verifies every page and row before the host counts, in up to ten processes if the file has
over 128 MiB. Memory then holds 24 bytes for each row and a catalog of the sweeps. Ended sweeps stay
on disk.

The leader keeps its log for 30 s for a host that makes no progress. After that, the host sends the
checksums of its rows, and gets a *delta*: the log, the rows that it lacks, and the checksums of
those that it must delete. It applies that in one transaction, and only if its rows then have the
leader's combined checksum. The protocol treats a delta as a snapshot.

A deletion is one entry, which hides the sweep. The leader then appends entries that each remove
about 1,000 of its rows. Other sweeps have their own copies of what they reused. If a worker
computed those batches, the record for their later repetition passes to a sweep that has a copy.

A host takes a `corrupt-*` ledger back if its read errors pass before a snapshot arrives.

Each host syncs a small file every second. A leader resigns if a write has been open for 4 s while a
majority's disks have needed under 1 s for the last 10 s, so disks that are all slow cause no
election. A new epoch waits up to 30 s for slow disks, and only if the others are too few. `/health`
is 503 once a write takes 4 s and four times as long as the last probe, or 30 s. It is also 503
while writes fail, and after 10 s in which a follower that is behind applies nothing.

Each follower calls the leader periodically, with more than one packet. If that fails for 4 s, it
says so in its answers to heartbeats. If a majority does, the leader resigns and stands for no
election for 15 s. After two failed epochs or short terms in a row, a host does not stand for 8 s,
and ranks last among equal candidates for 120 s.

A new epoch runs etcd on the first hosts by name. If an epoch fails before its first record, the
next ones choose hosts in a random order, so a minority whose etcd ports are blocked delays the
cluster by some attempts of about 15 s each.

A record that takes over 1.25 s to reach the followers ends its leader's term. The next leader
copies it, and doubles its timeout after each failed attempt. So an entry above 256 KiB, such as a
large submission, is compressed and appended in parts of 128 KiB. A host appends one part at a time,
and the last part applies the entry.

Two histories with a common past, such as two restores of one backup, may count the same epochs. So
the first number of `Qpunet-Position` is not the epoch but its *label*: the previous label plus a
random number up to 2^32, recorded in the ledger. Labels rise along one history, and a cluster
refuses a label that it lacks. An epoch from before version 0.4 is its own label.
"""
