# Workers

## Problem

Every machine that computed was a host, with a vote, the whole ledger and the authority's key. When 70 of 128 borrowed
machines went away, the other 58 could not serve. The executor read the replica in about 20 places, so it could not
run anywhere else.

Now the executor sees only a `LeaseChannel`. A host's executor gets a session object directly, and a worker's gets the
same session through a connection. Unless stated otherwise, the figures below are single runs on a 32-core machine
with a load of 35 to 60 from other work.

## How a worker connects

| Option | Verdict |
|---|---|
| A client certificate from the cluster's authority | Not built. etcd, the hosts' RPC port and the nodes accept every certificate of that authority, so each would need a second check. |
| A second authority and a fifth port | Not built. Existing clusters have reserved four ports, and firewalls would need a new rule. |
| A token, and an HTTP upgrade on the client port | Chosen. The ledger stores the token's hash, as for users, so expiry and revocation are a lookup on each message. A refusal is a plain HTTP reply that any version can read. |

Files have a second connection. By the usual formula for TCP, 80 ms and 1% loss leave about 220 kB/s, at which a
circuit of a few MB would hold heartbeats back for longer than the session's timeout. File requests are pipelined, and
files travel as they are stored: the reference decoder model has 105 kB instead of 3.2 MB, and the host recompresses nothing.

Programs are [rebuilt, not sent](program-transfer.md).

## The known batch

A digest in the source would have to follow every change to the planner and the lowering. So each host computes the
batch once, without nodes, and a worker runs it on its real nodes. The digest covers the programs, the shots, the link
statistics and the decoder's counts. Workers with kernels for `generic`, `haswell` and the native processor agreed.

The first test of this planted its fault in `Tallier.tally`, and the worker was accepted: nodes call `tally_range`.
A check that both sides ran in a subprocess would have missed a fault of the nodes in the same way.

## One home directory for many processor types

Numba keeps an index for each function, and gives new machine code the first free file number. It takes no lock. Two
machines that start together both choose number 1, and one's index can then name the other's code, for another
processor or signature. This comes from reading its source. It also unpickles a file that a power loss has truncated,
and raises at every later start.

A directory for each processor type would have left the race between signatures. Each file is now named by a hash of
its whole key, has a checksum, and needs no index.

The locks that let one process compile were `flock`s in the home directory. Some cluster file systems have none, and a
paused machine would have stopped all others. Waiting saves nothing across machines either, as each has its own idle
cores. The lock is now an abstract socket, which is local to a machine. With six workers of two processor types on one
cold cache, the two that were compiling were killed after 30 s, and the other four connected within 2 minutes.

## Members of a lease

Members share a timeline only if their batches start together. Waiting for all of them at every batch lets one slow
decoder hold up the rest, and never waiting ends the sharing after the first batch. A member therefore waits at most as
long as its last batch took. Those that start together then wait only for each other.

## One worker

`python -m benchmarks.cluster.one_worker --seconds 10`, on one pinned core:

| Workload | Core busy, no delay | With 80 ms round trips | Main process | Memory (PSS) |
|---|---|---|---|---|
| Batches of 10 ms | 93% | 95% | 15% | 306 MiB |
| Distance 11 | 97% | 98% | 1.4% | 402 MiB |
| Estimates | 96% | 94% | 0.6% | 345 MiB |
| Reference circuit, 45 s | | 100% | 0.7% | 1,258 MiB |
| Configurations of 0.1 s | 89% | 41% | 7% | 303 MiB |

A new configuration needs several round trips, from its plan to its programs to its batches, and a one-core worker had
one compilation at a time. With up to four short compilations a slot, that row became 99% and 88%, and the
throughput at 80 ms rose from 35,000 to 66,000 shots a second, against 84,000 without delay.

A start costs about 8 CPU seconds on this machine: 0.9 for the main process, 1.8 for the nodes and 5.6 for the
compiler's imports and examples. Turning the garbage collector off during the fork servers' imports saved 0.9.
Importing only after `PR_SET_PDEATHSIG` matters more: a worker killed during its start had left both servers running
until their imports ended.
