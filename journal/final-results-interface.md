# What users see of final results

**Problem.** In 0.4 a refutation or an upgrade replaced a configuration's counts in place. `errors` could fall and `completed`
could return to `running`. Analysis found refuted counts by two phrases in `reason`. The ledger now never replaces anything: a half-run
configuration ends as `superseded`, and a successor sweep runs it again. Users still expect `run` to end with every configuration.

## What a waiting client returns

A successor has only the superseded configurations, numbered from 0. A sweep can have several, and they can have their own.
The options were compared on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Return the superseded sweep | `run` would end without complete results. |
| Return the successor | It lacks the configurations that had finished, and its indices differ. |
| A successor with all configurations | My first request. It is the simplest for clients, but it repeats finished work at each upgrade. |
| `merge` the two | It renumbers the rows, keeps the half-run ones, and has no `sweep_id` for `estimate DIR`. |
| Take each row from the last sweep that ran it | Chosen. Indices stay, and `source`, which merged results already have, names the row's sweep. |

If one successor ran everything, the client returns that sweep's own document. A mixed document keeps the submitted ID, because with the
successor's ID `get_samples(results.sweep_id, index, ...)` would silently read another configuration. Its `state` is that of its rows, so it can be
`completed` where `get_results` of that ID says `superseded`. Its `successor_ids` show the difference.

- `stream_results` and `watch_progress` stay with one sweep. Going on would show a loop over them counts that fall to 0.
- The server forwards an estimate request to the successors. In the client, HTTP users would have lacked it.
- `solve` submits a superseded step again under a new scope. X plus Z needs one engine, a finished row of the former engine cannot be estimated,
  and a point has one `sweep_id`. Reuse supplies the successor's shots.
- I first made `submit_or_resume` submit any sweep with a successor again. That repeats finished configurations, so it now
  resumes through the successor, unless a part is cancelled, failed or outdated.
- The client that waits during this very upgrade is of 0.4, and does not know that `superseded` is final. It would poll for ever.
  Waiting for a change of such a sweep's last revision therefore gets 409, with the successor's ID.

## The checker

It already rejected falling shots and a changed final state, but saw falling errors only through recomputed batches, which the load benchmark
has for only some configurations. It recorded neither discards, errors by observable, costs nor any sweep's summary. `faults/order_checker.py` now compares all of
them without expected results. Two things may still go back: a request for estimates makes an ended sweep run again, and a requested
estimate without a run disappears if the sampled interval suffices.

The worker scenarios had only malformed results, which no audit is needed for. They now have well-formed wrong ones. One run each, on 3 shared cores:

| Faulty workers | Audits | Sweeps | Replies | Violations |
|---|---|---|---|---|
| Other shots; halved errors; every seventh batch with `--audit all` | As built | 63 | 11,858 | 0, and all three exit with code 3 |
| Halved errors | The defect `ineffective-audit` | 26 | 7,668 | 77 `wrong_count`, 50 `wrong_estimate`, 21 `wrong_digest`, 1 `liveness` |

## Replays

A replay held a batch's samples in an array, in its encoded reply and in a memory file. Nothing may be sent before the digest of the whole batch is checked.

| Option | Verdict |
|---|---|
| Send while computing, and abort on a wrong digest | A client that ignores the truncation keeps wrong shots. |
| Compute twice, first for the digest | No disk, but twice the CPU time, and a slow reader holds a subprocess. |
| Write to a file, check, unlink and send it | Chosen. It takes at most half of the free space, since the ledger may share the disk. |

The cost is that a host with a full disk cannot replay even cached programs. It replies 503, and the client asks another host.

My first version still exceeded the limit on a real cluster, although its unit test passed: ranges were sized by their frames alone, and this
circuit has thousands of detectors on two qubits. Ranges now count the samples too. These are three requests each for 262,144 shots,
with a memory limit of 900 MiB, on a busy machine. The versions did not alternate, so the times show no difference.

| Samples | Version | Subprocess, peak MiB | Agent, added MiB | Seconds |
|---|---|---|---|---|
| 128 MiB | 0.4 | 425 | 82 to 116 | 0.7 to 3.2 |
| | Now | 263 | 0 to 1 | 0.8 to 1.3 |
| 512 MiB | 0.4, and ranges by frames | Killed at the limit | | |
| | Now | 263 | 0 to 1 | 5.3 to 7.3 |
