# Forty users on one machine

## The generator

The first generator had its own checker, which compared replies only with each other. The history checker needed
three changes to take over.

- It tabulated the digest of every subset of 12 batches. For 62 it searches the subsets of the right size, those
  nearest to a prefix first, and checks progress rows with a subset-sum bit set.
- An hour of 300-row replies has tens of millions of rows. Equal rows are stored once, and only the first call to
  end and the last to start are checked for each, which finds the same rules broken.
- Fresh circuits have no truth beforehand. Recomputing afterwards costs as much as the run, so it has a budget.
  Giving all users the same circuits would have been cheap, but they would have shared compilations.

`tests/faults/test_load.py` plants clock-seeded links and stale reads, and the run fails with `wrong_digest` and
`stale_read`.

The old figures were too good. Each kind of request had one thread, so an outage of 1.5 s delayed one read
instead of fifteen. With independent arrivals on 32 cores, the same product had a read p99 of 1.3 to 2.0 s around a
leader's death, not 0.24 s.

## Latency

Three alternating runs each on an idle 32-core machine, in seconds:

| Code | Period | Read, p50 | Read, p99 | Acknowledge, p99 | Small job, p95 | Reference job, p95 |
|---|---|---|---|---|---|---|
| 3d0e325 | 70 s, the leader dies | 0.08-0.12 | 1.32, 1.44, 1.99 | 1.6, 2.8, 4.3 | 4.5-5.6 | 29-35 |
| 59305a3: the changes listed below | The same | 0.07-0.08 | 0.43, 0.72, 0.45 | 0.74, 1.15, 0.76 | 2.5-3.1 | 28-29 |
| f90ce0f | 45 s, healthy | 0.054-0.061 | 0.32, 0.40, 0.30 | 0.51, 0.79, 0.68 | 2.3-2.5 | 18-23 |
| caa8629: agents in their own sessions | The same | 0.035-0.046 | 0.20, 0.20, 0.17 | 0.27, 0.33, 0.32 | 1.8-2.1 | 15-19 |

The first pair does not isolate its changes, and includes faster nodes. Where one was measured alone, it says so.

- **Reads without the leader.** A majority that holds no record beyond a host's state confirms a read. That fails
  if a commit was in flight when the leader died, which probably explains the one later run with a p99 of 0.95 s. The
  first design also applied a record that a majority held. It was dropped before it ran: a live leader might not
  have counted that record yet, and would then answer a later read without it.
- **A refused connection** ends a follower's wait for its leader, instead of 1.25 s of silence.
- **Cold results.** Pydantic's validation and dump were two thirds of a queued sweep's first read, in a profile.
  Results now come from the stored JSON. A finished reference configuration costs 1.1 ms, not the 5 ms that the
  docs had extrapolated, and is encoded in the background when it completes.
- **The client** took 0.196 s to decode 15 MB, and 0.064 s with the garbage collector paused.
- **Bursts.** Each long read held the event loop for 5 ms a pass. On an overloaded 4-core cluster reads took
  seconds, clients retried after 2 s, and the leader lost its term. Long reads now take turns.
- **Priorities.** A backlog's compilations run at the nodes' priority from the start, and up to a third of a host's
  slots keep the agent's priority for a sweep's first compilation.

The guess was then that reads were still too expensive. `/proc/PID/schedstat` showed otherwise: an agent ran for
0.23 s a second and waited in the run queue for 0.64. Nodes at niceness 10 changed that to 0.34 and 0.40, but a
node beside an agent then runs ten times slower, which is what the straggler detector looks for. A session of its
own gives an agent a whole autogroup's weight, as etcd always had. It does nothing under a cgroup's CPU controller.

Left: one read in eleven is the first of a new sweep, and probably sets the p99. A submission is parsed in a thread
that holds the GIL for 30 ms. One small job in a hundred takes 3 to 10 s, which was not traced.

## Restart

The ledger's own benchmark gave 5.8 s, with the file in the page cache. Evicted, a real cluster took about 110 s:
SQLite's integrity check reads 1.8 GB in scattered 4 KiB pages, from a disk that reads 700 MB/s in order. Reading
the file once in order first gave 9 to 15 s. A ledger larger than memory would not gain.

Really running 100,000 configurations was tried first. The smallest circuit finished 32 a second on 7 cores, which
is 52 minutes for rows far smaller than the reference configuration's.

## Growth

A first soak on 3 cores ran small sweeps, and read and cancelled large ones. In 15 minutes:

| What grew | By | Cause | Change |
|---|---|---|---|
| Three agents | 206 to 591 MiB, 20 MiB a minute at the end | Caches that count only JSON bytes, with limits of 256 MiB, 100,000 rows and 8 MiB a table | Results are compressed within 64 MiB, and every entry is charged 2 KiB more |
| The same | One row for each sweep | All sweeps were resident, and every read and submission iterated over them | An ended sweep keeps 32 bytes of index |
| Compiler stages | 7,700 files | Only their bytes were limited, and each write scanned them all | About 1,000 files, scanned on one small write in 16 |

Small sweeps fell from 111 to 69 a minute meanwhile. etcd's database, the descriptors and the nodes were flat.

The [one-hour soak](measurements-0.1.md#one-hour-soak) after these changes still has three agents growing by 1.8 MiB a
minute after the first ten, against 20. The cause was not found. One guess is that the result cache, whose limit
counts 2 KiB an entry, holds more real bytes as completed results replace queued ones; that would end at 64 MiB an
agent. The other is heap fragmentation. A soak of several hours with `tracemalloc` would tell them apart.

A soak of 17 minutes at d4f90d5 had smaller caches: 2 MiB of results, 1,000 ended rows and 4 MiB a table. The agents
grew from 318 to 401 MiB in 12.5 minutes, and then stayed between 399 and 401 for the last four, while the ledger
kept growing. That favours bounded caches over a leak, but four minutes prove little.

`tracemalloc` cannot be used under this load. With it and caches of 0.5 MiB the agents fell behind the arrivals, and
unfinished reads of results piled up to 1 GiB an agent. So only the users' rate limits bound the reads in progress.

## Not traced

In one run with two users at reference size on two contended cores, one user got 2 CPU seconds and the other 54.
