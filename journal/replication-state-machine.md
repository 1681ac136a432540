# The replication protocol as a state machine

## Problem

Every promise rests on the replication protocol, which read clocks and sockets throughout. Only process tests
could check it, at about two faults a second on 32 cores, and a failure did not replay. Most of its files reached
into one class, `Participant`, and it had two import cycles.

## Options

| Option | Verdict |
|---|---|
| An explicit transition table, as in Dask's worker | Not built. An election has about a dozen sequential waits, each with a failure path. As named states they would hide the order on which safety depends, and could not be compared line by line with code that had passed 917 faults. |
| Keep asyncio, with a virtual-time event loop and fake sockets | Not built. It is the smallest change, but nothing would mark where I/O begins, and a stray clock or thread would break replay unnoticed. |
| Typed events and instructions outside, coroutines inside | Chosen. A procedure's suspended frame is its state. The price is `procedures.py`, a scheduler of 260 lines, and that a state cannot be serialised. |

The log is read synchronously through `ReplicaView`, because a mirror in the state machine would be a second copy
to keep right. The simulation subclasses `Replica`, so its rules for epochs and conflicting records run too.
etcd's maintenance stayed in the driver: it only talks to etcd, and its failure only ends a term.

Nothing was removed as a duplicate of etcd. The poll and the ranking of candidates look like an election, but they
decide whether an epoch may start, which is when no etcd exists.

## Cost

`benchmarks.cluster.ledger`, before and after, alternately, on a busy 32-core machine. The last run after the change
came later than the others, because the disk had filled.

| Measure | Before | After |
|---|---|---|
| `latency`: commit, median (ms) | 13.3, 8.3, 8.7 | 8.7, 9.1, 8.0 |
| Read, median (ms) | 1.8, 2.0, 1.9 | 2.2, 2.3, 2.2 |
| Read, p99 (ms) | 4, 39, 37 | 20, 78, 78 |
| Concurrent commits a second | 1,341, 1,307, 1,889 | 841, 1,713, 1,779 |
| `leader --hosts 12`: cores | 0.185, 0.193, 0.180 | 0.174, 0.195, 0.217 |

A read takes 0.3 ms longer, probably because each step waits for the next loop iteration. Its p99 was higher in all
three pairs, for no known reason. 128 hosts were not measured.

## Bugs of the released protocol

- **A snapshot carried pending records without their blobs.** If the leader's disk was lost just then, the receiver
  had the latest log, and a blob that it needed existed nowhere. Every election failed to copy that log, for good.
  Random schedules found it: 2 of 12,000 made no progress, and one was traced to this. Those blobs now come first.
  Dropping the pending records instead would let an admitted host lose one that it had acknowledged.
- **A promotion did not count as a change of members.** A disk from after two joins but before their promotions has
  one voter, and passed the check against `membership.json`. Cut off, it ran as a split brain although only `host-I/`
  was old. It was found by reading, not by random schedules. A scripted one broke P2 for 11 of 200 seeds, and for
  none after the fix.
- **A host that knew its disk to be old still completed another host's quorum.** It only refrained from standing
  itself. In seed 244,089, a removed host with a membership of two and such a host started an epoch, which broke P2.
  Revocation, which the simulation lacks, would have stopped that schedule, but by reasoning not one with a member that
  lags instead. Reports now carry the index of `membership.json`, and a host counts only if the poll reaches it.
- **A leader without a majority never resigned** (seed 599,380). It counted a host as about to be admitted, but the
  leader that began that admission was lost. Even `cluster recover` could not help. A leader now counts only its own.
- **An election raised `ValueError`** if the host became intact during its own poll. It was logged and the election
  repeated, so nothing was lost. Seed 98,022 found it.
- **Two short periods in which a host claimed blobs that it lacked**, found by reading: when the periodic scan ran
  during a write, and between installing a snapshot and scanning it.

## Later stalls and wrong advice

- **A wiped host waited 301 s for a snapshot from a paused former leader.** The simulation missed it, because its
  download failed at once. Starting a second catch-up for the new term would be unsafe: the first could still install
  an older log later. Cancelling the first is unsafe during an installation. So only the download is abandoned, when
  its source misses a probe or another host leads. Blobs had the same kind of stall, one timeout for each blob, so a
  host that has failed to answer is now asked last. With 5 hosts and the source paused as it began the snapshot, the
  wiped host was ready after 3.2, 3.3 and 3.2 s. Release 0.2 was not ready after 30 s in any of three runs.
- **The status asked for 3 of 3 hosts and suggested `restore` during a pause.** Unreachable hosts may still be admitted,
  so a majority may suffice. It now names `restore` only if hosts that answer with empty disks leave no majority.
- **It advised removing running hosts.** The advice followed one missed call of 1 s. It now needs 30 s without an answer
  to the leader's heartbeats. The original case, on 128 hosts, was not repeated.

The three seeds above stopped testing their bugs whenever a draw changed. Each is now a scripted test of the state
machine, which must fail with its bug planted.

## Planted bugs

`python -m faults.simulation bugs` gives the first seed that finds each:

| Seed | Bugs |
|---|---|
| 0 | `record-before-blobs`, `term-without-compare-and-swap`* |
| 1 | `half-is-a-majority`, `peer-read-ignores-head` |
| 8, 29, 35 | `read-without-confirmation`, `restarted-host-counts`, `epoch-without-catch-up` |
| 850, 857, 892 | `read-before-first-commit`, `false-relay-reports`, `acknowledgement-of-other-log` |
| 1,135 and 2,864 | `leader-ignores-later-term`*, `bare-majority-cold-start` |
| 8,827 | `snapshot-before-blobs`* |
| None below 10,000 | `admission-below-head`, `commit-of-earlier-epoch`, `one-round-of-promises` |

Those marked * show as a lack of progress. The last row is the simulation's limit: a rule that matters only after
several exactly timed faults can be broken without a violation. `--bug NAME` searches for one of them further.

## What failed

- **The first schedules repaired everything just after the last fault.** With up to 6 s of clients first, and more
  requests, `read-without-confirmation` fell from seed 912 to 8.
- **Most joins were dropped**, because they went to a random host, often the new one, which has no leader. The scripted
  schedule above showed that by finding nothing.
- **The first violation was the simulation's own.** It reordered two reports of a disk's state after a pause.
- **Three process tests lost a host after `SIGCONT`.** It looked like a hang of the event loop, and over 900 further
  pauses did not reproduce it. The tests ran in the background, and when the shell that had started them exited, the
  paused processes got `SIGHUP`. A paused `sleep` died in the same way, and a running one did not.
