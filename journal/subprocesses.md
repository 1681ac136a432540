# Compile subprocesses and process supervision

## Problem

A distance-5 job should give its first result within 1 s, and a sweep of small configurations should
compile on every core. Importing the compiler takes 1.0 s, loading its cached kernels 1.1 s, and the
process then holds 214 MiB. After that a tiny configuration compiles in 13 to 34 ms. A compilation must
also be cancellable, and bounded in memory.

## Options

| Option | Verdict |
|---|---|
| A pool of long-lived subprocesses | Not built. 32 warm subprocesses would hold about 7 GB while idle, cold ones cost 2 s, and cancelling one means paying that again. |
| `multiprocessing`'s fork server | Not built. Its children keep it alive after the agent is killed, and it adds a tracker process and a socket in `/tmp`. |
| One fork server a host, one fork a task | Chosen. Idle cost is one process, cancelling is SIGKILL, and memory returns after every task. |

With it, the first result at distance 5 took a median of 0.35 s (worst of 10: 0.45 s), and 400
configurations of 10,000 shots kept 7.7 of 8 cores busy. The cost is that nothing is cached in memory
between tasks; the stage cache on disk covers that.

## What failed

- The fork servers took a lock while they loaded kernels, so that only one would compile them. With a warm
  cache that serialized 1.1 s per host. A marker file now says that the cache is warm.
- Submissions were parsed in a thread. Pydantic holds the GIL while it parses JSON, and 1.25 s of silence
  deposes a leader, so bodies over 1 MiB now go to a subprocess.
- With 58 compilations at normal priority on a saturated machine, a follower lost its leader and small
  jobs waited up to 10 s. Subprocesses now drop to the nodes' priority after 0.5 s of CPU time.
  [Later](load.md#latency) a backlog's compilations got it from the start, and a few first ones not at all.
- The launcher waited its whole timeout for an agent that died on import, and for a cluster that needed
  `cluster recover`. Both are now reported within seconds.

## Leaving no process behind

Every process has the kernel kill it when its parent dies (`PR_SET_PDEATHSIG`), in one chain from the
watchdog down. The watchdog itself cannot use that: the signal follows the parent's *thread*, which in a
notebook may end long before the process. It checks its parent's ID five times a second instead. It is
also a subreaper, so `cluster down` returns only when orphans have ended too.

Programs are not synced, so a power loss could leave a file with the right name and wrong contents.
Rather than sync or hash them, the watchdog deletes the cache at every start.

## Replies for large sweeps

The agent's event loop also sends the ledger's heartbeats, and ended configurations live only in SQLite.
A reply therefore reads them in 5 ms slices, since they no longer change, and only the running ones in one
step. For 10,000 configurations the first read of the results took 1.8 s and a second 0.19 s, while
`/health` on the same host never waited more than 7 ms.
