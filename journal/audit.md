# Audit of 0.2.0

Since 21da57e the replication protocol, scheduler, fork servers, framing and HTTP layer were rewritten, and reuse,
estimates and ledger 3 were added. This audit was done by a model that wrote none of that code.
[The manual](manual-figures.md#fault-campaigns-and-failover) had the later figures.

## Promises, and what checks each

*Rule* is a rule of the history checker, applied to what clients recorded under faults. Tests are under `tests/`.

| Promise | Rule | Otherwise |
|---|---|---|
| P1: acknowledged sweeps, cancellations, estimate requests and accounts survive | `lost_acknowledgement`, `wrong_state` | |
| P1: visible batches survive, with their circuits and plans | `stale_read`; the final replays on every host | |
| P1: service continues without nodes, etcd or a minority, and resumes after a cold start | `liveness` | |
| P1: an empty, old or corrupt disk catches up before it answers | `stale_read`, from clients without a position | |
| P1: one idempotency key is one sweep | `duplicate_sweep` | |
| P1: `fsync`, and full disks lose nothing | All, on real machines only | `replication/test_replication.py` |
| P1: hosts join and leave safely | All, in `growth` and `removal` | |
| P1: a backup holds every earlier commit; a removed host's certificate is refused | None | `deployment/test_backup.py`, `replication/test_revocation.py` |
| P2: a batch counts once and whole; `max_errors` shows a prefix | `wrong_count`, `wrong_digest` | |
| P2: a cancelled configuration keeps its batches and takes no more | `stale_read` | |
| P2: a batch with other shots fails its configuration | None: no fault causes it | `ledger/test_transitions.py` |
| Reuse equals a fresh run, across users, whoever cancels | `wrong_digest`, `wrong_state`, `false_reuse` | That it saves work: `deployment/test_reuse.py` |
| An estimate covers exactly its first `run_count` runs, and never regresses | `wrong_estimate`, `stale_read` | Resuming, other precisions: `ledger/test_estimates.py` |
| P3: equal bits on any node, host, retry or user | `wrong_digest` | Other processors: `physics/test_reproducibility.py` |
| P4: reads are linearizable; every figure covers `committed_shots` | `stale_read`, `wrong_count` | After a restore: `deployment/test_commands.py` |
| P5: refused or queued with a reason; no pair below `min_pair_fidelity` | `wrong_state`, `missing_reason`, `budget` | `cutoff` and the other budgets: ordinary tests |
| F1, F3: no stall, whichever node is paused | `liveness` | Throughput: `python -m faults stragglers` |
| F2: no coordinator sees gates or shots | None | The scaling benchmarks |
| Users' shares are within 10% | None | `scheduler/test_scheduler.py` |

The expected results come from the product's own engine, run without a cluster. So the checker shows that faults
change no answer, and `tests/physics/` that the answers are right.

Two gaps were closed. Every sweep of the workload was the administrator's, so no history had reuse across users:
each writer now has an account. No recorded scenario removed a host: `removal` does.

## Failures

The first campaign (e41ee9e, 7 clusters at once on 14 cores, load average 110 to 230 on 32) had 994 faults and no
wrong or lost answer. `relays-12` was stopped after 1,071 s, and its history checked as far as it went.

- **Network scenarios were slow.** `network-3` finished 15 sweeps where `random-3` finished 81. libfaketime 0.9.10
  makes timed waits return at once, so threads spun on the GIL: three contending threads took 8.4 CPU seconds, 0.76
  without the library, and 0.69 with `FAKETIME_FORCE_MONOTONIC_FIX=0`, which the harness now sets.
- **`busy-user` missed `liveness`, in both campaigns, and is not fixed.** The busy user's first 32 replays did not end
  in 120 s while five or six other clusters shared its cores. The guess was a lost replay slot, but they end in
  9.2 s on three hosts with free cores, and the scenario passes alone on 8 cores, where they take 47 s. A replay costs
  1.35 CPU seconds, 0.9 of them sampling. A user has two slots on a host, at the nodes' priority, so the limit needs
  18% of a core for each. Too little CPU time is the likely cause, but the runs did not record how many replays ended.
  Giving replays the priority of urgent tasks took 23 s against 76 s, but the machine's load fell between the two runs
  and their other figures improved as much. That shows nothing, so the priority stays.
- **`cluster leave` failed in the first run of `removal`.** One host was paused, and another lost the leader for
  over 1.25 s under that load, so the leader found no running majority of the remaining four and rejected the change.
  That is safe, but the host was running. The command now asks up to four times.
- **`removal` itself was wrong** in the second campaign: its final read waited for the host that it had stopped. It now
  reads the remaining hosts. Another model checked that change.
- **A paused leader once stopped commits for 5.5 s**, against a target of 5 s. The next term began after 1.85 s. But
  the paused host's nodes were found stalled in three successive rounds of 1.8 s, because each retry picked another of
  them. Nine pauses took 1.9 s six times, 3.7 s twice and 5.5 s once. Probing all nodes of a host once one stalls
  should remove the later rounds. That was built later: with a paused host of 10 QPU nodes, a batch took
  5 attempts without it, and takes at most 3.
- **One submission and read took 5.7 s** while the leader stopped, although the next term began after 0.6 s. The other
  seven took at most 1.3 s. The cause is unknown.

Left as it is: an agent that stops under load can log a traceback for a request that it abandons (8 in 42 restarts).
No client saw an error.

## Scheduler tests

Five tests accepted half a share, 0.8 of one, or spreads of 20% to 50%, and two of them looked at one user only. All now
require the highest CPU time to be under 1.1 times the lowest, over all users, in the same simulated intervals. The
scheduler passed unchanged. The closest is ten users on 32 machines, at 0.96 to 1.05 of the mean.

## Data and examples of 21da57e

That commit's own `qpunet` wrote a three-host data directory, its backup, a `run` directory, six `results.json` and a
`plan` document. They held refusals, partition files, link overrides, purification, `max_errors` and four decoders.

- The directory and the restored backup returned every stored value of all 24 configurations, and both accounts.
- Each file loaded unchanged, and printed, compared, merged and converted to CSV, HTML and frames. Merging results of
  engines 1 and 2 keeps them apart as variants.
- Engine 1's shots cannot be replayed or estimated, and its unfinished configurations fail with their counts. P3 and the
  upgrade steps say so.
- Its tutorial, Python API, matcher and HTTP examples, its sweep files, and its commands for one machine's accounts,
  drain, leave, backup and restore all ran. Of the reference sweep, one configuration was planned. Its
  `python -m benchmarks.NAME` commands have moved into groups.

`tests/stored_data/format-2.tar.xz` already held a data directory and a backup. `results-1.tar.xz` adds five sweep files
with their results.

## Installation

As `nobody`, with an empty home, Python 3.11, no etcd and no extras, at 11cbd50: `make run`, the README's study, the
tutorial and the Python API page ran. In new environments outside the checkout, `pip install` of a wheel and of a
`git+file://` URL each gave working `plan`, `run`, `estimate` and `report` commands, and the wheel served the dashboard.
