# Package layout, and writing each mechanism once

## Problem

`cluster/` was 66 files in two flat directories, so the import layers could not separate transport,
replication, scheduling and deployment. Several mechanisms existed two to four times. Times are from a
32-core machine with a load average of 35 to 65.

## One copy of each mechanism

| Mechanism | Copies before | Now |
|---|---|---|
| Frame reader | Nodes, coordinators, RPC | `network/framing.py`, without I/O. The wire formats are unchanged. |
| Fork server | Nodes, subprocesses | `processes/fork_server.py` |
| Restart loop | Watchdog, nodes, and one for each fork server | `processes/supervisor.py` |
| Moving average of CPU cost | Scheduler, gangs | `scheduler/cpu_costs.py` |
| Chunked download | Blobs, programs | `network/transfer.py` |
| Prefetch intrinsic | Arrays, pointers | `kernels/simd.py` takes both. |
| Bounded cache | Three by hand | `cachetools` |

**Frames.** `experiments/transports.py`, CPU time per frame, the range of six runs in two alternating groups:

| Frame | Own loop in `nodes/connection.py` | Shared reader |
|---|---|---|
| 2 KB | 12.6 to 18.5 us | 10.0 to 17.1 us |
| 64 KB | 23.8 to 40.1 us | 26.4 to 39.0 us |
| 512 KB | 106 to 137 us | 103 to 153 us |

A node still receives a large payload directly into its array. One header for nodes and RPC was not
built: it would change both protocols to save one constructor argument.

**Restarts.** Two loops waited in `sigtimedwait` and two in asyncio. One loop needs one model, so the
watchdog and the fork servers now run asyncio too. The watchdog has 25 MB resident, against 18 MB in
21da57e. A forked child inherits the event loop's wakeup
descriptor, through which a signal to the child would stop the parent. `fork_child` therefore blocks
signals until the child has reset its handlers.

**What stays separate.**

- `qpunet plan` and `qpunet setup` run from a user's process, which may have threads and no main guard, and so
  cannot fork. They used loky until 0.3. Now a fresh process, `processes/pool_server.py`, imports the tasks' modules
  once and forks a standard pool. That pool cannot replace the agents' fork server, because it cannot kill one task.
- The leader estimates a lease's total cost, and a host the cost of each role. They share the average, not the state.
- `PreparedPrograms` must not evict a leased entry, which `cachetools` cannot express.
- `lost_ranges` is stored in restored ledgers of format 1, and the refusal of their dropped positions reads it.

## The size check without a second lexer

`circuit/text_size.py` (in 21da57e) masked tags, comments and arguments with bit sets. Its replacement
deletes them with regular expressions, and finds blocks with the scanner's pattern. Seconds for the command
line in the oversized-input benchmark, one run each; the limit is 5 s:

| Case | Bit sets | One pattern with three alternatives | Three patterns |
|---|---|---|---|
| `late_block.stim` | 1.95 | 9.69 | 4.18 |
| `crlf_targets.stim` | 1.64 | 1.83 | 1.91 |

Python's `re` searches quickly only for a pattern that starts with one literal, and the single pattern
also deleted the brackets of every `rec[-1]`. Three patterns were kept. On a valid circuit of 12 MB the
check takes 46 ms instead of 16 ms, in a parse of about 1 s.

## Two clusters chose one port

The launcher tested a port by binding and closing it, and the agent bound it seconds later. A second
launcher could choose the same port in between. Holding the TCP port would need a bind without
`SO_REUSEADDR`, which fails while the previous run's connections are in `TIME_WAIT`, so a restarted cluster
would lose its ports. The reservation is an abstract Unix socket named after the port instead. The
watchdog inherits it, so it also covers an agent's restart. A host that is added to a running cluster is
covered only until it is ready. With the candidates narrowed to two ports, one of two simultaneous
`LocalCluster` calls failed in 21da57e, and both now complete a sweep.

## Layers

import-linter holds one exhaustive list of layers, without exceptions. Three decisions made that possible:

- `pipeline/` calls both the planner and the compiler, and the planner calls the compiler. It is a package above both.
- `Member`, `UnavailableError` and the durable file functions left `ledger/`, so that `network/` is below
  the nodes, which use its frame reader.
- Subprocesses run analyses, so their entry point is in `server/`, beside the agent's.

## Grouping by layer, for 0.5

Twenty packages and nine modules lay side by side, and only `import-linter` knew their layers. One mechanical commit (0ec6debd) moved them under `simulation`, `compute`,
`control`, `host`, `operations` and `support`. The manual of every release names one deep import, `qpunet.decoding.matching`, so that is now a public module.
The full suite then had two failures: a test that filtered a profile by directory, and one that lacked a wait for its nodes.

The digest that governs reuse had covered everything except eight packages, so an edit of the HTTP server ended all reuse. It now lists what can change a result.
A worker and its host still compare all code that a worker runs.

Four of the five import cycles are gone. The gateway's ended when its sessions got `SessionServices` instead of the gateway itself. The last one exists only in annotations:
the leader's works, sweeps, machines, leases and windows refer to each other. One module for them would have over 1,000 lines, and protocols would repeat each class, so it stays.

The launcher used to branch on the text of a host's `reason`. A `ReadinessCause` now travels beside it, in the election's errors and in `/health`. No cause crosses between hosts:
one whose own etcd member fails says so itself, and a join that only lacks a majority is an `UnavailableError` instead of a rejection.

Of the 138 regression scripts from earlier testers, 120 passed after the move, those on physics included. None reported its bug. The other 18 stopped before their verdict:
one timed out on the overloaded machine, and the rest appear to rely on what 0.5 removes (the former `cluster init` and `restore`, plug-ins that change while a machine runs, and
batches that count before their audit). They have not been adapted yet.
