# A backlog and faults on 200 real workers

## The question for real machines

The figures for many workers come from simulated ones on one machine, which move no real programs and audit nothing. The two runs on 125 real workers had one sweep and no fault.
So three things are unknown, and no run on 32 cores can show them:

1. With hundreds of real workers and a backlog of 40 users, do file transfers and real audits keep the simulated use, committed shots, read latency and memory?
2. When the leader's machine loses power, with its unsynced writes, how long do commits pause while hundreds of workers reconnect over a real network? Does any count fall?
3. Are the digests that they commit equal to those of one machine?

The load on the hosts grows with the number of workers and leases, and not with their cores. So the smallest cluster has 200 workers of 2 cores, three hosts and a client.

## The run, at ebb876e5

Three hosts of 8 Zen 4 vCPUs with `--cores 0`, and 200 workers of 2 vCPUs with 8 GiB of memory and an 8 GiB cache directory. `record_cluster backlog examples/reference_sweep.toml` queued 48 reference
sweeps of 40 users. After 300 s the leader's machine was cut off and lost power, and it returned 40 s later. After 420 s, 180 workers lost power. It is one run, which cost 114 core-hours, half of them
for starting the machines.

| Seconds | Workers' cores: nodes, compiling, idle | Committed batches, of the cores | Progress request, p99 | Leader's agent |
|---|---|--:|--:|---|
| 60 to 180 | 47%, 42%, 1% | 6.6% | 0.11 s | 0.55 cores, 413 MiB |
| 180 to 294 | 58%, 31%, 1% | 12% | 0.20 s | 0.51 cores, 508 MiB |
| 294 to 359, with the leader's loss | 67%, 21%, 2% | 5.9% | 2.2 s | |
| 359 to 419 | 74%, 17%, 0.3% | 11% | 0.38 s | 0.43 cores, 536 MiB |
| 421 to 519, with 20 workers | | 28% | 0.72 s | 0.36 cores, 588 MiB |

1. **File transfers cost nothing**: 0.05 MB/s a worker, and 0.7 MB/s from the leader to the other hosts. The slowest of 48 submissions took 1.05 s. The largest agent reached 781 MiB, and was still growing.
2. **The leader's loss.** Another host led 2.3 s after the last answer of the old one, and its first commit came 5.8 s after that answer. Without a fault, commits were up to 6.5 s apart too, so this run cannot
   resolve a pause of 3 s. The 51 workers of the lost host computed for the others within about 7 s. None of 7,651 client requests failed, the slowest took 2.5 s, and no count fell in 1,714 readings.
3. **Digests.** `check_digests` planned 16 random configurations again on a Xeon. All 43 recomputed batches were equal.

## Why so little was committed

The cores were full, and the committed share was far below the target of 80%. My first guess was that workers rebuilt programs in a cycle, since each wrote 16 GB in seven minutes.
`virtual_cluster --workers 50 --cores 2 --users 10 --costs 190e-6 190e-6 14 4.5 3 3`, which has the same share for a user, shows that it is the start:

| Seconds | Sampling | Compiling | Audits | Committed |
|---|--:|--:|--:|--:|
| 0 to 120 | 28% | 33% | 35% | 2% |
| 120 to 240 | 62% | 18% | 20% | 8% |
| 240 to 360 | 77% | 10% | 14% | 15% |
| 360 to 480 | 83% | 3% | 14% | 89% |
| 480 to 960 | 88% | 2% | 11% | 79% |

Its first 360 s match the real run. A worker of two cores takes two to four families, so it needs about four minutes to plan them and to audit another worker's plans. It then cannot fill a window of 64 batches, so each
stays open for the full 300 s. The leader was lost just as the first windows became due, and a new leader starts their age again. **So the real run ended before the steady state, and the 79% is only simulated.**
A run that reaches it would cost about 200 core-hours. I did not repeat it, because the simulation predicted the part that was measured.

## What the simulation does not have

- **Disk space.** A reference configuration's programs take 140 MB, and a worker keeps 30 to 50 open. 13 of the 200 workers filled their 8 GiB before the last fault, and returned leases with `No space left on device`.
  The manual now states the space.
- **Memory after a mass loss.** The 20 survivors got the audits of all vanished workers. Each of up to ten audit leases rebuilds two programs at a time, and 12 workers ran out of memory and returned leases 268 times.
  The batches that one probe lost had not run again after 90 s. Nothing wrong was committed.

| Tried or considered | Result |
|---|---|
| No further family while any compilation of a large family runs, not only its search: remove `lease.has_search` from `Placement._awaits_searches` | On 2 cores, sampling rose from 46 to 49% in the first 240 s, and workers still held 20 programs. On 8 cores it fell from 87 to 73% in the fourth period. Rejected. |
| A worker refuses compilations while its programs take half of its disk | Not built. A small new job would then wait for minutes on such a cluster, where it now runs. |
| One limit on rebuilds for all of a worker's audits | Not built. One user's blocked plug-in would hold up other users' audits. |
