# Work was admitted by count, and not by bytes

**Found by** testers, which are models, on real clusters.

| Trigger | How it showed |
|---|---|
| 40 users submit the reference sweep to a worker of 2 cores and 4 GiB | 32 to 41 compilations at once, in up to 7.1 GiB |
| Most workers vanish | A survivor rebuilt 12 to 14 programs at once, in 5 GiB |
| Reference sweeps on hosts with 11 GiB of disk | Programs filled the ledger's disk, and the cluster stopped |
| A worker's `--cache-dir` is small | Hundreds of returned leases, and one user's programs kept out another's |

**Cause.** Each lease had its own semaphore, urgent leases and audits passed the leader's slots, and open programs were bounded by their number.

**Fix for memory** (`compute/worker/memory_admission.py`). Every subprocess passes one admission. A circuit's need is learned from its earlier tasks.
An unknown one starts as 256 MiB, and is stopped and queued again if the tasks outgrow the budget. A model of the need would have to parse the circuit in the agent,
and assuming the reference circuit's would keep small jobs behind long compilations. Parsing and analysis for a waiting client start at once, but are counted.

A waiting lease uses no CPU time, so after 30 s the leader lets a machine with a free slot run it too. That is intended, so the wait is not reported.

**Fix for disk space** (`compute/worker/prepared_programs.py`). Every build claims its expected size. The leader learns how many programs fit, and divides them among users.
A build that meets a full disk runs again with a larger claim, within its lease. A host's write takes at most half of the free space.

**What failed on the way.**

- Hosts of one machine first waited for space to open programs that another host had on the disk already. Those waiting leases filled the machine's load, and another user got
  no batch for over 30 s. A cached directory now opens at once.
- The user who holds the most was first chosen among open programs only. Beside one user's unfinished builds, that was the user with one small program.

**Cost.** A small machine runs fewer compilations at once, and repeats the start of those that it stops.
With ample memory and space, three hosts on 4 cores of a heavily loaded machine took these seconds, in alternating runs:

| Sweep | Before | After |
|---|---|---|
| 30 configurations of distance 5, 20,000 shots each | 16.8, 16.8, 18.5 | 17.6, 18.2, 17.7 |
| 4 reference configurations, 65,536 shots each | 27.5, 27.5, 36.2 | 28.4, 33.6, 36.3 |

The scatter exceeds the differences, so a cost of a few percent is not ruled out. With 40 users, the worker of 4 GiB peaked at 2,335 MiB, in one run on shared cores.
The rate under an enforced limit was not measured.

**Tests.** `tests/worker/test_subprocesses.py`, `test_prepared_programs.py`, `test_program_cache.py` and `test_compile_limits.py`, and `tests/scheduler/test_program_limit.py`.
