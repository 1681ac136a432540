# A host that is rolled back to when it was alone

## Problem

A sole voter is its own majority. If its whole data directory goes back to that time, with a virtual
machine for example, no file on it knows of the later members. It starts epoch 2 while the real cluster is
still in epoch 1. The real leader saw the higher epoch and resigned. Every later election took the fork's
ledger for the best one, found itself outside its membership, and stopped for good.

The `fork` scenario shows both harms on the old code: a client with a later position is told that its
sweeps do not exist, and the cluster commits nothing for the remaining 120 s.

No design can stop the fork from starting, because it is indistinguishable from a one-host cluster after a
reboot. What can be done is to make it harmless to everyone who knows better.

## Options

| Option | Verdict |
|---|---|
| The real leader confirms its own majority when it sees a higher epoch, and goes on | Not built. It does not cover a cold start, which has no leader, nor clients, which compare positions. |
| Order ledgers by (membership version, epoch, index) | Not built. Every comparison, message and client position would change. |
| Start a much higher epoch at every change of members | Covers every rolled-back quorum, but each join would replace etcd and stop commits for about 1 s, 127 times for 128 hosts. |
| Start a much higher epoch when the second voter joins | Chosen. The fork is then an obsolete epoch, which hosts, etcd's endpoints and clients already refuse. It costs one pause of 1.0 s. |

Epochs are `generation * 10^9 + counter`. The generation is even for one voter and odd for several, so the
leader can tell from its own term whether a move is due, also after a crash or an upgrade, and no flag is
stored. A shrink to one voter moves on too; otherwise a copy from after the shrink would win.

## What else it took

- **A fork that has heard of the real epoch is more dangerous than one that has not.** As a sole voter it
  would start the next even generation, above the real one. So it stores the epoch, and a ledger with one
  voter stands for no election once a later odd generation is known.
- **The fork has admitted itself.** With one lagging member it would form an "admitted" majority that
  lacks a commit. It reloads its replica when it is fenced, and a poll counts no host of an older generation.
- **Its index may be higher than the cluster's.** Snapshots were refused by index; they now go by position.
- **What it acknowledged cannot be merged**, so it is saved as a backup before the snapshot replaces it.
- **A wiped member asked any seed to join**, and the fork would have let it in. A host that knows itself
  to be a member now waits for the leader's call.

## Wrong guesses

- **Fencing on heartbeats, promises and polls is enough.** All unit tests passed, and the scenario then
  failed a healthy configuration with "does not exist". The likely path: a resumed host reads an old
  heartbeat from its socket, follows the dead leader for another 1.25 s, and sends its plan to the fork at
  the same address. A read would get the fork's low position in the same way. Every request now carries its
  caller's epoch, and the fence precedes every handler. That replaced three hooks and a method. Two seeds
  then gave no violation.
- **A higher epoch is all that a client needs.** A client that last read *before* the growth holds, say,
  1.50, and the fork from 1.17 is at 2.18. The state now records where each epoch ended, and a position must
  lie inside that history. A sole voter skips up to 1,000 epochs at random, so that the two sides rarely use
  one number. This also exposes a rolled-back one-host cluster, and replaces the ranges that a restore stored.
- **A refused client stays refused.** The 503 reply carries the host's position too, and the client adopted
  it, so its first retry after a restore was accepted with lower counts. It now ignores that header on a 503.

## What remains

A client without a position, or with one from before the copy, is served by the fork until a member reaches
it. Several whole directories that are rolled back together, to a time when they sufficed for a cold start,
are not recognised.
