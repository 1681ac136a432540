# Epochs: etcd's disk is never reused

## Problem

An etcd member that restarts on an empty or old disk can vote, lose an acknowledged write and split the
cluster, and etcd cannot detect it. The promise is also wider than etcd's: data must survive on a majority
of all hosts, while etcd has at most five members. And the hosts' own disks can be empty or old too.

## Options for etcd's restart

| Option | Verdict |
|---|---|
| Restart on the existing directory | Unsafe: the known trap. |
| Compare etcd's directory with the replica, and reuse it if they agree | Not built. Both lie on one disk, so they roll back together and agree. It also needs three code paths: reuse, rejoin and recover. |
| Never reuse it | Chosen. With a live quorum a member is removed and added as a learner. Without one, the hosts start a new epoch with an empty etcd. |

The first start, a cold start, a lost etcd quorum and `cluster recover` are then one procedure, which differs
only in how many hosts it requires. It runs at every start, so the disaster path is the best-tested one. It
also makes etcd's `fsync` pointless, so that is off. The price is a small promise protocol of our own, which
the design already needed for `cluster recover`.

The plan had the operator run `recover` whenever a lost minority held etcd's quorum. That is unnecessary if
a majority of agents has kept running since they caught up: they cannot have forgotten anything. So that
case is automatic, and the operator is needed only to assert that restarted disks are not old.

## Details that safety needs

- A restarted host counts for nothing until it has synced the leader's *head* as of a confirmation by a
  majority of the others. The durable position is not enough: the leader may still count an acknowledgement
  that the host gave before it lost its disk.
- Promises are collected twice, and only hosts with the same incarnation in both rounds count. Otherwise a
  host could promise, lose its disk, be admitted by the old leader, and be in both epochs' majorities.
- A record counts as durable only together with one of the current term, as in Raft.
- A request to start etcd carries a token that is valid once, so a delayed copy cannot start an empty member
  under a used ID.
- Reads are confirmed by a majority of hosts, not by etcd or a lease. An old leader whose old etcd quorum
  returns would pass either of those.

## Time without commits

Measured under load, with 3 and 5 hosts in network namespaces, and random kills, pauses, partitions, wipes
and rollbacks.

| Change | Before | After |
|---|---|---|
| Start the founding members one after another | 2.3 to 2.5 s to found etcd in 3 of 5 runs | 0.3 to 0.6 s |
| Read a lost etcd quorum from the hosts' reports instead of waiting for a timeout | 3.9 to 4.4 s after killing etcd's majority | 0.6 to 1.8 s |
| A candidate that sees too few etcd members starts an epoch at once, and a silent host keeps its member unless a spare exists | 4.8 and 4.9 s for a leader lost soon after another fault | At most 3.8 s for any fault |

A wrong guess: the slow founding looked like etcd's election timeout, but with half of that, one of two
runs still took 2.3 s.
Starting the members one after another removed it. That fits etcd's check whether a member was bootstrapped
before, which waits for each peer that already listens but does not serve yet.

## What failed

- **Every host polled every other one** when it had no leader. A cold start of 128 hosts on one machine took
  18 s once, and the next time was not ready after 90 s, with the first host unable to accept a
  connection: all pairs make 16,000 TLS handshakes. A host now
  asks only its three predecessors and defers to them for a bounded time. The next start took 17 s, most of
  it starting 128 interpreters.
- **Removing a host trusted reports that were up to 1.25 s old.** Removing one of three just after another had
  died left a membership with no running majority, and no way to undo it. A change now needs a fresh answer
  from the new majority.
- **A completely full disk kills etcd**, and no successor can write its first record, so reads stopped too
  (seen on a full tmpfs). The leader now keeps its term for reads until a majority can write again.
- **A restored cluster got a much higher epoch**, so that old clients could go on. They would have seen their
  counts drop. The skipped positions are now recorded and refused.

## Do the tests notice?

Each of these changes to the code fails a test in `tests/replication`: accepting a bare majority at a
cold start, answering reads without a confirmation round, acknowledging after one copy, and counting a
restarted host at once. The second and third survived at first: a paused leader resigns by its own timer as
soon as it resumes, which hid both. The test that catches them pauses the followers instead.
