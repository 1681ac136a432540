# Audits before the commit

## The problem

Release 0.4 committed a worker's results first and audited them when the configuration had all of its batches. A failed audit had to undo
what clients had seen: `errors` fell and `completed` returned to `running`, which P4 forbids. About 30 `bug-*.md` entries here patch single ways
in which an unaudited result spread: through reuse, copied plans, shared searches, cancellations and estimates. They have one cause. The ledger
held results that were not final, so every reader of the ledger had to know about audits.

## The design

A worker's results stay in its host's memory. The leader sees only their fingerprints, groups them into windows, leases audits and counts
votes. It then tells the host to commit or to drop. The ledger knows no worker. Nothing about audits is stored, so a new leader, a restarted host
and a lost message need no code of their own: a host describes its holds again in each new stream, as it does its leases.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do results wait? | In the ledger, flagged. On the worker. On its host. | The host. The first is 0.4. On the worker they vanish with it, and a preempted worker would lose up to 64 batches a configuration. |
| Does a hold belong to its lease? | Yes, which gives claims and resending for free. No. | Plans do, since the open lease keeps the family on its machine and bounds the decoder models in memory. Batches do not, so that they outlive the worker. |
| How is a plan audited? | Rebuild it from its serialized form and repeat the search (0.4). Plan it again from the input. | Again from the input, with an ordinary plan lease. That covers `alternatives`, and deletes the worker's comparison code. |
| Is the auditor's result committed? | A host's could be. | No. An audit is only a vote, whoever runs it. One faulty host therefore neither commits nor excludes anything through an audit. |
| Which batch is repeated? | One at random. The latest. Both. | Both. See below. |
| What anchors trust? | A host in each sweep (0.4). A host once for each worker process. | Once for a process, for each kind of result. See below. |

### A random batch alone is weaker than 0.4

The plan was one random batch a window. But a worker that breaks in the middle of a window and stays broken, such as one with a failing memory
module, would pass with the fraction of its batches that came before the fault. 0.4 always caught it, since it repeated the latest batch. The latest
alone misses every fault that has ended, and any that spares a lease's last batch. So a window repeats both, and a short last batch, which has too few shots to stand for others.
`test_a_fault_that_lasts_commits_nothing_wrong` tries each of 21 starting points.

By arithmetic, 61 batches on one worker form windows of 1, 8 and 52 and repeat 6 of them, against 2 in 0.4 and 4 with one batch a window. Long runs repeat 2 of 64.
If that is too much, drop the middle window before the second batch.

### Trust

- Passing a plan's audit must not verify a worker's batches. Two workers with one fault in sampling would each pass on a host with a plan, and then confirm each
  other's batches. So verification is by kind of result and optional decoder.
- With trust for the life of a process, two verified workers that break between two sweeps confirm each other, which a test of 0.4 forbids. A host therefore
  takes a sweep's first batch if it has room. The sweep never waits for that, so hosts do not limit the rate of small sweeps as they did.
- It is enough that either the worker or its auditor is verified. A new worker can then audit at once.
- Two against one is not enough if the one is a host: two workers with one bad library would outvote it. A confirmed result must include a host if any host voted.
- Two processes of one machine may share its fault, so they outvote no other machine.
- One host and one worker that differ have no second opinion. The worker only loses that configuration.

### Predictions

A plan's predictions may differ in their last bits between processors. 0.4 sent them to the auditor and compared with a tolerance. Now they are rounded to 6 digits and
hashed apart from the rest, so the leader gets two digests. Rounding can split two nearly equal values, so a difference there excludes nobody, and a host plans instead.
Stim's decoder models are in that second digest, where 0.4 did not compare them at all.

### Bugs whose causes went

| Symptom | Cause | Fix |
|---|---|---|
| Revoking the last worker file marked right counts as refuted | Any end of a configuration with a worker's plan was blamed on that plan | A committed plan is confirmed, so nothing blames it |
| A batch that fails everywhere hung without a computing host | Such a host checked a failure only by compiling | It runs the batch |
| A budget was never refused if only workers had the decoder | Only a host could end a configuration | If no host can run it, a failure that workers reproduce is final |
| A worker's retry delay reached 60 s | One count for each configuration, which no success reset | One count for each machine, reset by its next result |
| A host's audit read the worker's search | Both wrote to one `QPUNET_PLAN_CACHE` | Workers ignore that cache |
| The audit of a large plan ran on two hosts | Its expected time had no planning | An audit times out by the worker's own time, and its expected time includes building programs |

### Lost batches first

A lost batch now goes before every share. Two first versions failed:

- Offering it only to machines with room did nothing on a busy one. With several users a machine is refilled through the path for overloads, and was never below full.
- Letting any worker build a lost work's programs raised the compilations of short-lived workers in `test_short_lived_workers_compile_few_programs` from at most 37 to 44 and 48.
  A limit by the cost of one compilation gave 50 and 67, since the rest of the family follows. The limit is now by the family's cost.

### An independent check

A second model, which had written none of this, found six faults by reading the code, and reproduced each in a test first.

| Symptom | Cause | Fix |
|---|---|---|
| A correct worker planned for ever, and each plan was discarded | A paused host reported the worker's former session after its current one. The end of that session deleted the worker from the index by ID. | The index falls back to the worker's other session. |
| A fault that lasts could pass an audit | The "latest" batch was that of the last lease to end. A stalled lease ends last, with the oldest batches. | Holds are ordered by the time of their last result. |
| One host contradicted a worker, whose other wrong batches were then committed | One host excludes nobody, and the audits went on sampling. | All of that worker's results are repeated, those in closed windows too. |
| A configuration that no host could run ended as `failed` when one of two hostnames was faulty | Three auditors of one hostname used up a window's three votes, for correct workers too. | One hostname counts once for each result, so the window waits for a third. |
| A random plug-in that did not declare itself could exclude every worker | Two hosts often agree on a small error count by chance. | A plug-in's counts go into the second digest. They are still compared exactly, but blame no worker. |
| An audit could start from other inputs than its worker | It looked up the plan to reuse again, and a running configuration's plan may be an earlier release's. | It gets the worker's `plan_source`. |

A randomized test of 150 schedules with hostnames, plug-ins, transient failures and elections found none of them, since each needs one particular order or topology.

## Open

- A worker that is wrong only now and then passes sampled audits, and two verified workers that get one fault during a sweep confirm each other until a host's next audit.
  [No sample can close these](bugs/audits/workers-confirm-shared-fault.md). Both have expected failures in `tests/scheduler/test_audits.py`.

Later entries close the other gaps of this design: [an excluded worker's committed results](audit-repetition.md), and
[the cost of audits](audit-cost.md), which also changes the windows and the spread of trust. Two workers that differ now wait 10 minutes for a third machine, not for ever.
