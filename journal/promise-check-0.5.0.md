# The promises of 0.5.0 under 1,378 faults

A tester (a model) who wrote none of the product listed the promises of the brief and the manual, compared them with the checker in `faults/`, and closed its gaps.
It then checked the record of real clusters at commit 6aeb3548, after the last fixes. **The product broke no promise about results or data.** One stopped process outlived its worker.

## Gaps in the checker

| Promise | Gap | Now | Planted violation |
|---|---|---|---|
| Only an ended sweep can be deleted | No rule | `premature_deletion`, on an endless sweep | The defect `wrong-deletion-check` |
| An ended sweep can be deleted | Any 409 passed | `refused_deletion` | The same |
| A batch counts once | `repeated-batch` proved nothing, and no test used it | It counts a ledger entry twice | That defect, now in the suite |
| Every figure covers `committed_shots` | A sweep's state and sums, and `logical_error_rate`, were not compared with the rest of their reply | `reply_checker.py` | Histories in `test_checker.py` |
| Every read is linearizable | Positions were compared only within one client | Across all clients | `missing-read-barrier`: 12 violations by position and 2 by counts, in one run |
| Only the owner changes a sweep | No such request | Another user cancels, prioritizes and deletes | Histories in `test_change_checker.py` |
| An exclusion disputes wrong results | No run ever had a dispute | The scenario `disputes-3` | Histories in `test_checker.py` |
| Workers audit each other | All had one hostname, so hosts ran the audits | Different hostnames in `churn-*` and `disputes-3` | The miscounting workers |
| Losing workers costs only time | `workers-*` had 1 to 3 faults of workers in 200 s on a busy machine | `churn-*` ends them after seconds | `lost-lease`, in one run |

## Method

Each of 16 runs starts its own cluster with `python -m faults run SCENARIO --seed SEED --seconds S`. Five ran at once on 18 vCPUs of a shared Intel Xeon machine, at a load of about 70 to 85.
Three to five users, six readers and an administrator send requests to random hosts, and the checker compares every reply with batches that were computed without a cluster.

| S | Scenario and seed |
|--:|---|
| 400 | `churn-network-3` 9501 and 9511, `churn-summed-3` 9502, `disputes-3` 9503 |
| 300 | `churn-mixed-3` 9504, `workers-network-3` 9505 |
| 200 | `network-5` 9506 |
| A fixed schedule | `partial-failures` 9507, `worker-faults` 9508, `cold-start` 9509, `wiped-5` 9510, `partitioned-5` 9512, `etcd-quorum` 9513, `removal` 9514, `split-brain` 9515, `delayed-duplicates` 9516 |

| Faults | Count | Kinds |
|---|--:|---|
| Hosts, agents and etcd | 289 | 119 kills or crashes, of which 24 hit a majority and 4 the whole cluster; 103 pauses; 65 slowdowns; 2 removals |
| Disks | 89 | 40 wiped, 23 corrupted, 23 rolled back, 2 stalled, 1 emptying of all caches |
| The hosts' network | 108 | 75 partitions, 21 cuts of one or all links, 10 packet losses, 2 blocks of calls |
| Vanishing workers | 112 | 25 kills, 9 terminations, 39 pauses or slowdowns, 31 cuts or packet losses, 8 revocations |
| Faulty workers | 86 | 32 miscount, 6 corrupt shots, 21 truncate, 10 refuse, 9 drop results, 8 repeat them |
| QPU, link and decoder nodes | 439 | 148 kills, 146 pauses, 145 slowdowns |
| Clock settings | 255 | From -1 hour to +400 days. Some set the offset that the clock already had. |

The leaders' logs have 240 new terms. Clients sent 165,941 requests, of which 140,193 succeeded. They cover 1,302 sweeps, 17,954 partial results, 365 deletions, 795 refused deletions and 794 changes of priority.
In the first 4 minutes, a sampler saw 204 subprocesses stopped while their parents ran, which is how preemption acts.

## Verdicts

| Promise | Verdict |
|---|---|
| P1: acknowledged sweeps, cancellations, deletions, priorities and accounts survive, and take effect once | Holds |
| A host with an old, empty or corrupt disk catches up before it answers | Holds |
| P2: a batch counts once and whole, also with `max_errors`, reuse and estimates | Holds |
| P3: shots, replays (274) and estimates are bit-identical | Holds |
| P4: no count falls, no final state changes, and no deleted sweep returns | Holds |
| P5: a budget is met or refused, and waiting has a reason | Holds |
| Only the owner changes a sweep, and a revoked token or worker file is refused | Holds |
| A worker that always miscounts, or does so under `--audit all`, shows nothing wrong and exits | Holds, in 26 cases |
| Wrong counts that sampled audits miss are disputed after the exclusion | Holds. 12 such workers made 18 sweeps wrong: 15 became disputed, and 3 were deleted without a dispute having been read. No right sweep was disputed. |
| No correct worker is excluded, and no sweep hangs | Holds. No deadline expired. |
| A backup has everything acknowledged before it | Holds, in one case |
| A worker's processes end with it | [Broken once](bugs/operations/stopped-subprocess-outlives-its-worker.md), and open |

**One false alarm.** Run 9504 first had two violations for one request: another user's `DELETE` got 200. The owner had deleted that sweep 6 s earlier, and a repetition succeeds, so the new rule was wrong.
Such a reply now counts like a 410, which needs the owner's deletion. All 16 records were checked again with that rule (d5e8fc48), and none was run again.

**A later commit.** One more change of the source followed. At 2adccf9f, `churn-mixed-3` 9601 and `churn-network-3` 9602 with S = 280 had 478 faults, 28,742 replies and no violation.

**Before the last fixes**, runs on other seeds found [fixed timeouts in the tests](bugs/tests/fixed-timeouts-on-cpu-bound-work.md). Reading the code found an [exclusion that preceded its commit](bugs/audits/exclusion-precedes-its-commit.md).

## Not covered

- Power loss, and so `fsync`; full disks; upgrades; separate machines; more than three workers; large circuits.
- Shares, the order of priorities and response times. The checker sees only that a priority is stored, and that sweeps end.
- Tags, `rerun`, downloads and analysis.
- Beyond the first 48 batches of an endless sweep, which 1,133 of its 2,667 results were, it checks only that nothing goes backward.
- A sweep that can end by itself may end just before its deletion, so only the 50 endless ones test `premature_deletion`.
