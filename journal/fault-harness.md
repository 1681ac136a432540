# Checking the promises from outside

## Problem

The tests of the ledger, the scheduler and the nodes were written with the code that they test. The
promises are about what clients see, so the check had to use only the HTTP API, the `cluster` commands,
signals and files, and it had to judge partial results, not only final ones.

## What is the right answer for a partial result?

Batches commit in any order, and a result shows sums, not its batches.

| Option | Verdict |
|---|---|
| Compare final results only | Misses a count that is wrong for a while, and every stale read. |
| Read `/batches` before and after, and bound the sums | Two more requests a read, and only an interval while commits continue. |
| Get each batch's counts from a fault-free cluster, as differences of prefixes | Quadratic work, and a defect of the cluster would be in the truth too. |
| 12 batches, computed in one process; tabulate the digest of all 4,096 subsets | Chosen. `outcome_digest` names the exact set, so every sum has one right value, and P4 is set inclusion in real-time order. |

The truth takes 4 s. It shares the compiler and the kernels with the product, which `tests/physics` checks
against Stim. A comment in the circuit changes its digest but not its streams, so each sweep uploads a new
blob while six truths cover them all.

## Injecting faults without switches in the product

- A host stays down while its watchdog is stopped with SIGSTOP. The same code then serves one machine and
  several.
- On one machine, all hosts share an address, so a packet filter cannot tell who sends. Each host gets a
  namespace on a private bridge, and nftables drops by source. That also gives one-way partitions and
  packet loss. Everything ends with the harness's process.
- libfaketime 0.9.10 makes `time.sleep` fail with EINVAL when the monotonic clock is left real. A
  `sitecustomize` replaces it with `select`. etcd is a Go program, and ignores the library.
- Defects were first meant to be patches to a copy of the source. Numba's cache depends on the path, so a
  copy costs 3 CPU-minutes. The same `sitecustomize` wraps functions instead, at 10 s a defect.

The five required defects show up without any fault, so they test the checker but not the schedules.
Removing the read barrier tests both: `network-3` found 158 violations in 78 s.

## Wrong guesses

- Nine clusters at once on 10 cores: 43 agents took 4.1 cores and etcd 1.3, a restarted host needed up to
  60 s, and `random-3` injected 30 faults in 199 s, against 83 in 169 s alone. A campaign now runs one
  cluster for every two cores.
- Clients that pick any host spend a partition waiting for the cut one: `partitioned-5` sent 11 requests a
  second, against 52 for `wiped-5`. Writers and half of the readers now avoid a host that failed. The others
  keep asking it, because that is where a stale read would come from.
- The first schedules waited for full recovery after every fault. Only damaged disks need that. Faults now
  overlap with recovery, and include majorities.
- The first `etcd-quorum` called `cluster recover` on a cluster that had already healed itself, so the
  command did nothing. The survivors must restart first, and the scenario now waits until they ask for it.
- A campaign filled an 8 GB disk with etcd's preallocated logs. Each run now deletes them.
- A batch's delay behind later batches cannot show a pause that stops all of them at once. The time between
  commits is reported beside it.
- An exact set of rules for each planted defect was a wrong test: a stale reply after a cancellation also
  breaks `wrong_state`. The test requires the rule, and a run without the defect requires none.

## What it found

About 3,000 random and scripted faults, and two runs on five machines, found no violation. The one defect
came from reading a limit in the promises as a test case: a disk from when its host was the only member.
That host was a majority of its own membership, started epoch 2, and answered 404 for 14 acknowledged
sweeps. When the others resumed, its higher epoch stopped them for good: 380 violations in `founder`.

| Fix | Verdict |
|---|---|
| Wait longer for the real leader's call | A promise would rest on a timeout, and a cold start has no leader to call. |
| Require `cluster recover` whenever a lone host restarts | Every reboot of a one-host cluster would need an operator. |
| Treat a disk from before a membership change as empty | A cold start of 3 hosts would then need an operator, although it is safe. |
| Store the index of the last membership change beside the identity, and stand for no election below it | Chosen: 0 violations, and one small file write for each change. |

It does not help if the identity is rolled back too. Nothing on that machine can then know of the other
hosts: see [forks](forks.md).

## Relays, and a second reading of the promises

No scenario had more than 9 hosts, and relays start at 11. `relays-12` finds the relays before each fault,
from the growth of `qpunet_control_sent_bytes_total{method="ledger.relay_sync"}`, because a random minority
often misses them. `random-12` adds overlapping faults and lost majorities. Their first complete runs had 223
and 102 faults and no violation.

To see that `relays-12` can fail, a planted relay answers for the hosts that it cannot reach. The first version
went unnoticed for a whole run. Two changes followed:

- The cut-off minority now takes etcd's members first, so that the old leader can still order records. This
  alone found nothing.
- The planted reports now carry the silent hosts' names. With the relay's own name, the leader's quorum check
  counted them once and the leader resigned. The checker then found 29 violations after five partitions.

The review of relays, reads confirmed by peers, packed counters, fork fencing, revocation, program fetching,
resumable link tasks, batches that span machines and the agents' sessions found no wrong count, lost
acknowledgement or stale read. It found these:

| Defect | Found by | Fix |
|---|---|---|
| A batch that needs another machine's memory failed its configuration for good after 30 s, if that machine had been down since the coordinator first looked for it. | Reading; a test reproduced it | Members that have never answered count as possibly large enough, so the batch waits. |
| The planted `clock-seeded-link` wrapped a method that link nodes no longer call, and `double-count` had an old signature. | Reading | Both follow the code again, and their tests pass. |
| A campaign in a used directory printed the earlier reports as its own, because each run's failure to create its directory was ignored. | Reading | It requires an empty directory. |

A QPU node that was paused while it held the lock of the reservation table kept its machine from granting
reservations. Reading found it, a test then hung on it, and [the lock is gone](many-nodes.md).

Twelve hosts need more than the campaign's two cores for each cluster. On 5 cores that a test run and a kernel
compilation shared, the leader lost its majority five times in 36 s, and three faults of hosts took 110 s. That
run was stopped, with no violation in its history.
