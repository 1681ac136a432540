# What the fault tests cover

A campaign without a violation says only as much as its scenarios and rules cover. This entry lists the promises of the
brief and the docs at version 0.3.0, with what checks each. [Fault testing](../docs/fault-testing.md) has the commands and results.

## What checks each promise

[Rules](#rules) apply to every [scenario](#scenarios). Paths are under `tests/`.

| Promise | Rules or scenarios | Tests |
|---|---|---|
| P1: acknowledged work survives any minority | `lost_acknowledgement`, `wrong_state` | `replication/` |
| P2: a batch counts once, and only whole | `wrong_count`, `wrong_digest`, `false_reuse` | `ledger/` |
| P3: shots and estimates are reproducible | `wrong_digest`, `wrong_estimate` | `physics/test_reproducibility.py` |
| P4: counts never go backward | `stale_read` | `replication/test_simulation.py` |
| P5: budgets are met or refused | `budget`, `missing_reason` | `compiler/test_verifier.py` |
| No two QPUs deadlock on pairs | `liveness` | `physics/test_cyclic_demands.py` |
| A slow or paused node holds up no batch | `stalls`, `python -m faults stragglers` | `gangs/test_gang_faults.py` |
| No coordinator sees correction traffic | Measured in [the data plane](../docs/data-plane.md) | |
| A change takes effect at most once | `duplicate_sweep`, `repeated_change` | `ledger/test_transitions.py` |
| Losing workers loses only unfinished batches | `worker-faults`, `workers-*`, `churn-*` | `worker/test_worker.py` |
| A worker's processes end with it, and its cache may be emptied at any time | `liveness` and `outage` in `churn-*` | |
| Workers outlive a cold start with an old disk | `churn-cold-start` | |
| A faulty worker fails no configuration | `wrong_state` in `worker-faults` and `workers-*` | `scheduler/test_unreliable_machines.py` |
| A worker's leases continue on another host | `liveness` in `workers-*`, which a repeated lease also satisfies | `worker/test_worker.py` |
| Refuted results are computed again, and `committed_shots` never falls | | `ledger/test_replacements.py`, `worker/test_faulty_workers.py` |
| First results preempt other work only within a fair share | | `scheduler/test_scheduler.py`, `gangs/test_priority.py` |
| A full disk loses nothing | | `replication/test_replication.py` |
| A worker file reaches only its leases, until it expires or is revoked | `credential` | `worker/test_credentials.py` |
| Sharing a timeline changes no result | `wrong_count`, `wrong_digest`; a report counts the cancellations and top-ups | `engine/test_shared_timelines.py` |
| Nor does one configuration hold up another on it | | `gangs/test_link_groups.py`, `scheduler/test_sharing.py` |
| Users get equal shares | | `scheduler/` |
| Backups and every release's data open whole, and an upgrade keeps the queue | | `stored_data/`, `deployment/test_backup.py` |
| `--keep-authority` keeps client and worker files, and stops replaced hosts | | `deployment/test_retirement.py` |
| A removed host is locked out | `removal` | `replication/test_revocation.py` |

## Rules

Three users submit, retry, estimate and cancel distance-5 sweeps that share work. Six readers ask random hosts, and
one client adds and revokes accounts, and repeats old revocations. Half never send `Qpunet-Position`. Under `observe` and the `random-N`,
`network-N`, `workers-*` and `churn-*` scenarios, a fourth user's configurations share a timeline. Some of them stop at `max_errors`, are
refused, are topped up or have a slow decoder.

Each batch's expected digest and counts are computed for its configuration alone, without a cluster.
At the end, every host must show every sweep finished, and replay four batches.

| Rule | Promise | It fails if |
|---|---|---|
| `lost_acknowledgement` | P1 | A host lacks an acknowledged sweep, estimate or account, or accepts a revoked token. |
| `duplicate_sweep` | P1 | One idempotency key has two sweeps. |
| `repeated_change` | P1 | A delayed copy of a request undoes a later change. |
| `wrong_count` | P2, P4 | A count or the mean pair fidelity differs from that of the result's batches, a completed result lacks one, or `max_errors` shows no prefix. |
| `wrong_digest`, `wrong_estimate` | P2, P3 | A digest, replayed sample or estimate differs from the fault-free one. |
| `false_reuse` | P2 | No identical configuration can have supplied `reused_shots`. |
| `stale_read` | P4 | A reply lacks what any client saw before the request began, or a final result changes. |
| `wrong_state` | P1, P5 | A configuration fails, exceeds its budget, ignores a cancellation, or is cancelled without one. |
| `missing_reason`, `budget` | P5 | `queued` or `refused` has no reason, or a pair is below `min_pair_fidelity`. |
| `credential` | | A host accepts a revoked worker file, or a worker's token on the HTTP API. |
| `liveness` | | For 120 s a majority commits nothing, a repaired host is not ready, or a sweep does not end. |
| `unexpected_status`, `malformed_reply`, `client_error`, `outage` | | A valid request gets an error other than 429, 503 or 507, or a scenario's own condition fails. |

## Scenarios

A number counts the hosts. Those marked * give each host its own network namespace and clock, so gangs span
machines. They need root, iproute2, nftables and libfaketime. etcd's clock never jumps. Killing processes keeps the
page cache, so only real power loss tests `fsync`.

| Scenario | Faults |
|---|---|
| `random-3`, `random-5`, `random-12` | Nodes, and a minority's agents or etcd members, are killed, paused or slowed. Disks are wiped, rolled back or corrupted. A majority crashes or pauses. Every etcd member is killed. |
| `network-3`*, `network-5`*, `network-12`* | The same, with two-way and one-way partitions, cut links, packet loss and clock jumps. |
| `worker-faults` | A worker with a lease is killed, terminated, slowed, paused beyond its session or revoked, or its child processes fail. A copy with its file repeats its results under its name, drops them, refuses all work, or truncates batches or plans. |
| `workers-3`, `workers-network-3`*, `workers-mixed-5` | The same at random, during the faults of `random-N` or `network-N`. On a network, workers are also cut off. Only in the last do hosts compute. |
| `churn-N`, `churn-network-N`*, `churn-mixed-3`, `churn-cold-start` | During the faults of `random-N`, `network-N` or `cold-start`, each of four workers fails again as soon as it has a lease. It is killed, terminated, slowed, paused within or beyond its session, cut off, duplicated or revoked, or loses its children or cache. |
| `long-outage`, `corrupt-blobs` | A majority pauses for 45 s. A running host's circuits and decoder models are damaged. |
| `relays-12`* | Relays, their members and the leader fail in those ways. |
| `stalls` | Each role stays paused, and is then killed repeatedly. |
| `wiped-5`, `partitioned-5`*, `partitioned-3`* | Every minority in turn. |
| `etcd-quorum` | 4 of 9 hosts are lost, with the leader and etcd's quorum. |
| `growth`, `removal`* | Two hosts join, or are removed, while nodes and the leader fail. |
| `cold-start` | Every process is killed, and one disk rolled back. |
| `initial-member`, `split-brain` | A host returns with its disk, or whole directory, from when it was the only member. |
| `failover`, `network-failover`* | The leader is lost repeatedly. |
| `rolling-restart`, `resource-limits` | SIGTERM to each agent under 30 watchers; then with few files, little address space and a read-only cache. |
| `delayed-duplicates` | A cancellation and a revocation fail over from a paused host, which resumes after later changes. |
| `paused-replay` | The host of a `get_samples` stays paused. |
| `idle-connections`*, `busy-user`, `backlog` | Idle connections beyond the file limit; one user's 300 watchers and 32 replays, or 5,600 sweeps. |
| `deleted-cache`, `broken-etcd`, `mixed-etcd` | The etcd program is deleted, fails or differs in version, which is emulated unless `FAULTS_NEWER_ETCD` names a program. |
| `shared-directory` | Three `run`s share an output directory. |

The campaign omits `partitioned-3`, `network-12` and both failovers. `python -m faults stragglers` measures throughput
beside a paused or slow QPU node, and `python -m faults storage` the ledger's growth.

## Not covered under faults

Backups, restores, upgrades, draining, full disks, the expiry of worker files and equal shares have only tests, without a
recorded history. No scenario has a worker that sends well-formed wrong shots, so none replaces refuted results while hosts fail. The harness sees a terminated worker's exit code, but does not time its exit. The expected results come
from the product's own engine, so the checker shows that faults change no answer, and `tests/physics/` that the answers are right.

## Figures of version 0.2

These are single runs on idle 8-core AMD EPYC virtual machines.

| Command after `python -m faults` | Measure | Result |
|---|---|---|
| `run rolling-restart --seconds 80` | A submission and a read as the leader stops: p50, worst of 8 | 0.99, 5.7 s |
| `run busy-user --seconds 30` | Another user's median read: alone, beside the watchers, beside the replays | 21, 20, 30 ms |
| `stragglers --seconds 40` | Reference batches a second, with 1 of 16 QPU nodes healthy, paused, 10 times slower, healthy | 1.77, 1.57, 1.73, 1.93 |
| | Longest time between commits | 1.6, 2.4, 1.3, 1.2 s |
| The same with `--distance 15` | Batches a second | 7.83, 7.60, 7.08, 7.55 |
| `storage --batch-size 1024` | A host's ledger for each finished reference configuration | 23,211 bytes |

A straggler leaves 89% to 98% of the first healthy phase's throughput, against a target of 90%.
