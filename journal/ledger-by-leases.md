# A ledger whose work grows with leases

## Problem

8,000 cores at 100 µs a shot finish about 4,900 reference batches and 64 to 80 configurations a second. The leader has about one core, which
is 15 ms a configuration for everything, its scheduler and its readers included.

`benchmarks.cluster.ledger costs` runs the leader's steps in one process. Before these changes, a configuration's 64 batches took 8.4 to 12.7 ms in
the ledger alone, because every host decoded, checked, added and logged each batch with its 64 QPU records. Each read of a running sweep's results
took 62 ms or more, even if nothing had changed.

| Step, in ms of CPU time (three alternating runs on a busy AMD EPYC) | Before | After |
|---|--:|--:|
| Commit 8 batches of one configuration | 1.05 to 1.59 | 0.22 to 0.29 |
| Commit a plan | 1.04 to 1.27 | 1.00 to 1.27 |
| Take one batch from a worker | 0.13 to 0.20 | 0.12 to 0.17 |
| Results of 300 configurations without details, after a restart | 194 to 358 | 123 to 163 |
| The same again, while they run | 62 to 108 | 4.2 to 5.5 |
| Detailed results after a restart | 326 to 556 | 303 to 450 |
| KB of records for a configuration | 32.5 | 13.9 |
| KB stored for a configuration | 20.3 | 10.3 |

`ledger throughput`, with three real hosts and etcd on two cores together, committed 223 plans and 14,300 batches a second. The leader took 2.6 ms a
configuration. That has no decoder models, no scheduler and no record of unaudited batches.

## Sums

An entry has each batch's index, shots, errors and digest, and one `Totals` for the rest. A host adds a worker's batches up as they arrive, so a held lease
takes about 6 KB, and joins the leases of a window when they are released together.

The difficulty is `max_errors`. Counts must end exactly at the batch that reaches it, a sum cannot be cut, and a lease does not know the errors before it.

| Option | Verdict |
|---|---|
| No sums with `max_errors` | Not built. It is a common setting, and would keep the old cost. |
| Drop a sum that crosses the limit, and lease its first part again | Not built. Nearly every such configuration would end with a repeated lease and another audit. |
| End a sum at every batch that has an error | Chosen. The last batch always has one, so the counts can end wherever they must. |

The chosen rule needs nothing from the scheduler. A configuration then has at most about `max_errors` more sums than leases. The worst case is a limit that
is far away although every batch has errors: it costs one sum a batch, about 0.2 ms each, and 6 KB for each held batch.

An entry that overlaps committed batches is rejected, and the scheduler leases what is still missing. The overlapping digests are compared first, so a
mismatch still disputes a result. The ledger no longer sees QPU records, so the host checks that they are complete.

### Reuse

Whole configurations are reused through their totals, as before. Fewer shots or a lower `max_errors` need smaller pieces. Offering only the sums of windows
would have made a run of 100,000 shots reuse little of one of 1,000,000. So the existing budget decides: the first 900 batches of a burst, and 15 a second
after that, stay single and are offered. The rest are summed and not offered, and they were not offered before either. The ledger can also offer a sum, which is then taken whole or not at all.

That budget hides the sums from small tests on real clusters. The fault scenario `workers-summed-3` sets it to zero.

### Workers still send single batches

A warm batch costs its host 80 µs: 23 to decode, 37 to check and pack, 11 for the audit's fingerprint and 7 to add. Packing on the worker would save about 30 µs, or 4% of a
core at full load. Summing there would save nearly all of it, but then no fingerprint of a repeated batch would cover what is committed. Neither was built.

## Small records

The plan was to store submissions and plans as files, by digest.

| Option | Verdict |
|---|---|
| Permanent files | Not built. 500,000 configurations would need as many files, which a host lists every second. Every read of a plan or a configuration could have to wait for another host. |
| Files only for the transfer | Not built. A record is applied at once, but a lagging host fetches the files of durable records afterwards, if they still exist. It would change the replication protocol. |
| Parts of 128 KiB, of which the last applies the entry | Chosen. It is 80 lines, covers every kind of entry, and leaves the protocol alone. |

Parts pass through etcd too, so they cross a link twice as often as a file would. `benchmarks.cluster.slow_links` submits 3,900 random partitions to hosts that send 25 Mbit/s each:

| Through | Before | After | Slowest small submission meanwhile |
|---|---|---|---|
| A follower | 503 | 13.3 s | 0.6 s before, 0.7 s after |
| The leader | 503, and an election | 12.6 s, no election | 16.8 s before, 0.6 s after |

The size of plans does not explain why release 0.4 committed only 12 a second. A reference plan has 40 KB, or 9 KB in a record, and commits in 1 ms.
`ledger throughput` leaves out the audit and the decoder model, a file that a majority had to copy and sync for each plan.

## Reads

- Nine tenths of a plan are the same throughout its family, and only detailed results show them. They are now rows of their own, once for each sweep. That alone halved the file, and took a first
  read from 0.7 to 0.4 ms a configuration. What remains is flat: five row reads, and building the document.
- A read loaded the totals and hashed the digests of every running configuration before it looked at the cache. Looking first gives the factor of 15 above.
- A progress row is now cached when it changes, while its totals are still in memory.
- A sweep's forecast keeps running sums. A list of 40 sweeps walked 10,000 running configurations.
- A host asks for the scheduler's status less often as that grows, which is every 2 s with 20,000 keys.

A reply with a row for each configuration still takes time in proportion to them: 1.5 ms for the progress of 300.

### Under load

`many_workers --workers 500` ran on a machine with a load of 75 to 90 on 32 cores, so these are single, slow runs. The figures are for the period from 150 to 200 s.

| Version | Reads: median and p99 | Timed out after 30 s |
|---|---|--:|
| With the changes above | 1.08 and 24.6 s | 0, and 163 in the next period |
| Long reads get turns as long as the event loop's other work | 1.07 and 30.6 s | 206 |
| That, and queued reads share a confirmation | 0.45 and 1.44 s | 0 |

The first guess, that reads were starved of CPU time, was wrong: the longer turns gained nothing by themselves. A user has four slots for reads, and each read held one while a majority
confirmed it, and for up to 0.5 s afterwards. That allowed the busiest user fewer reads than it sent. A read now accepts any confirmation that started after it arrived,
which is still linearizable. The last row **misses** the target of 0.2 s. The agents held up to 762 MiB then, and were still growing; one had 1,156 MiB in the second run.

### Memory

With 12,000 configurations queued, a process with the ledger and the views, but no scheduler or workers, grew from 123 MiB to 255 MiB while its caches filled. It then took
279 MiB after 42,000 completed configurations, all of which were read. Row checksums, at 16 bytes a row, are never released, so it is not quite flat.

## A long history

[long-history.md](long-history.md) and [deletion.md](deletion.md) supersede this section.

A start verifies every row before the host votes. With 100,000 configurations (940,000 rows, 1.07 GB, in the page cache) that took 10.5 s. Building the table of checksums with
one sort, and checking SQLite's pages in a second thread, gives 4.3 s, of which the bare scan is 2.7 s. That extrapolates to 22 s for 500,000, and **misses** the target of 15 s.

Verifying in the background would meet it, but a corrupt replica would then count as intact at a cold start. That was not built. Scanning in several processes is the safe next step.

The log is now kept for 15 minutes instead of 2, so a host that was away for ten needs no snapshot of the whole history. It replays about 2.5 ms for each configuration that
ran meanwhile. By arithmetic that meets 15 s up to 10 configurations a second, and takes 100 s after ten minutes at full load, when the log has about 0.5 GB.

### For a later deletion

These tables have the sweep's ID as the prefix of every key: `specs`, `statuses`, `plans`, `plan_details`, `totals`, `prefix_totals`, `digest_pages`, `held_results` and `estimates`.
`plan_details` is not shared between sweeps for that reason, and `detail_digests` lists a plan's rows. `plan_sources`, `reuse_sources`, `holder_pages` and `unaudited_results`
name configurations in their values, so their readers must then accept a missing one. `shared_values` is shared, and has no reference count.
