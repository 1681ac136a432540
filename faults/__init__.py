"""Injects faults into real clusters under load, and checks what their clients saw.

See docs/fault-testing.md.

The scenarios of `scenarios.py` follow. A number in a name counts the hosts. Those marked * give
each host its own network namespace and clock, so gangs span machines. The campaign omits
`partitioned-3` and both failovers.

- `random-3`, `random-5`, `random-12`: Nodes, and a minority's agents or etcd members, are killed,
  paused or slowed. Disks are wiped, rolled back or corrupted. A majority crashes or pauses. Every
  etcd member is killed.
- `network-3`*, `network-5`*, `network-12`*: The same, with two-way and one-way partitions, cut
  links, packet loss and clock jumps.
- `worker-faults`: A worker with a lease is killed, terminated, slowed, paused beyond its session or
  revoked, or its child processes fail. A copy with its file repeats its results under its name,
  drops them, refuses all work, or truncates batches or plans. Other copies halve their error
  counts, report other shots, or with `--audit all` miscount every seventh batch: each must exit
  with code 3.
- `workers-3`, `workers-network-3`*, `workers-mixed-5`: The same at random, during the faults of
  `random-N` or `network-N`. On a network, workers are also cut off. Only in the last do hosts
  compute.
- `workers-summed-3`: Like `workers-3`, but hosts store no single batches for reuse, so that a
  lease's batches commit as sums, as under full load.
- `churn-network-3`*, `churn-summed-3`, `churn-mixed-3`: Like `workers-*`, but a worker's fault
  ends after seconds, so there are many more. A fifth user's sweeps preempt an endless one, which
  that user tries to delete, and then replays, cancels and deletes.
- `disputes-3`: During the faults of `random-3`, workers with sampled audits miscount every seventh
  batch until they are excluded. Every wrong result must end as `disputed`. Here and in `churn-*`,
  workers have different hostnames, so they audit each other.
- `partial-failures`*: The syncs of the leader's agent, and then of a follower's, block. Each can
  call out but not be called. Every cache is emptied. A backup is restored as another cluster, and
  checked as a read during the backup.
- `long-outage`, `corrupt-blobs`: A majority pauses for 45 s. A running host's circuits and decoder
  models are damaged.
- `stalls`: Each role stays paused, and is then killed repeatedly.
- `wiped-5`, `partitioned-5`*, `partitioned-3`*: Every minority in turn.
- `etcd-quorum`: 4 of 9 hosts are lost, with the leader and etcd's quorum.
- `growth`, `removal`*: Two hosts join, or are removed, while nodes and the leader fail.
- `replacement`*: Another machine takes a paused host's name. The former host then returns, cut off
  with one host that knows of that and one that does not.
- `recoveries`*: Twice, `cluster recover` uses an old image, and another history returns.
- `cold-start`: Every process is killed, and one disk rolled back.
- `initial-member`, `split-brain`: A host returns with its disk, or whole directory, from before the
  cluster grew, while the others are paused.
- `failover`, `network-failover`*: The leader is lost repeatedly.
- `rolling-restart`, `resource-limits`: SIGTERM to each agent under 30 watchers; then with few
  files, little address space and a read-only cache.
- `delayed-duplicates`: A cancellation and a revocation fail over from a paused host, which resumes
  after later changes.
- `paused-replay`: The host of a `get_samples` stays paused.
- `idle-connections`*, `busy-user`, `backlog`: Idle connections beyond the file limit; one user's
  300 watchers and 32 replays, or 5,600 sweeps.
- `deleted-cache`, `broken-etcd`, `mixed-etcd`: The etcd program is deleted, fails or differs in
  version, which is emulated unless `FAULTS_NEWER_ETCD` names a program.
- `shared-directory`: Three `run`s share an output directory.

Three users submit, retry, estimate, prioritize, cancel and delete distance-5 sweeps that share
work, and repeat old changes. Six readers ask random hosts, and one client adds and revokes
accounts, and repeats old revocations. Half never send `Qpunet-Position`. Under `observe` and the
`random-N`, `network-N` and `workers-*` scenarios, a fourth user's configurations share a timeline.
Some of them stop at `max_errors`, are refused, are topped up or have a slow decoder.

Each batch's expected digest and counts are computed for its configuration alone, without a cluster.
At the end, every host must show every sweep finished or deleted, and replay four batches.

The scenario `healthy` ends with a fixed sequence of requests in which the defects `double-count`,
`repeated-batch`, `lost-acknowledgement`, `repeated-change`, `forgotten-deletion`,
`wrong-deletion-check`, `stale-read`, `partial-commit` and `clock-seeded-link` must show.
"""
