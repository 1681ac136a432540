# The start-up time of commands

## Problem

`qpunet run` of the README's study took 12 s, of which programs and shots were 0.9 s. The targets were a `run` 2.5 times
as fast as at e535cc0, and 4 times for a repeated `plan` and for `run` of a finished sweep.

These phases were measured on a busy machine, before any change:

| Phase | Seconds |
|---|---|
| The client | 1.0 |
| The agents' imports | 1.3 |
| The compiler's fork server | 5, of which 1.8 are imports and 2.4 are kernel loading and warm-up plans |
| The search | 2 |
| Programs and shots | 0.9 |
| Stopping the cluster and writing the report | 1.4 |

## The first pass

| Change | Its own gain |
|---|---|
| A plan cache on disk, for stages and for the documents of `plan` | Not isolated; see the repeated `plan` below |
| `run` of a finished sweep starts no cluster | Not isolated; see the finished sweep below |
| The fork server starts before the agent's imports | Not isolated |
| No garbage collection at exit | Not isolated |
| hwloc's probing of each core is off | Mt-KaHyPar starts in 0.027 s instead of 0.066 s |
| The fork server no longer imports aiohttp | 0.3 s |
| Smaller warm-up plans | 0.45 s instead of 1.3 s |

### Its result

Ratios of the medians of three alternations of e535cc0 and c8cd5bd on an idle machine.
The [benchmarks](measurements-0.3.md#commands) list the latest runs.

| Command | Gain | Target |
|---|---|---|
| `run` with an empty plan cache | 1.44 | 2.5, **missed** |
| A repeated `plan` | 8.1 | 4, met |
| `run` of a finished sweep | 7.8 | 4, met |

The first target allows 3.1 s on that machine. `run` took 5.3 s, and still 4.5 s after `plan` had filled the cache,
so a faster search alone could not meet it.

## The second pass

This was built in 07e0bb3, which 0.4 did not include. [The port](#the-port) says what differs now.

A timeline of every process showed one chain: the client, the agents' imports, the compiler's fork server, the search,
the shots and the stop. The figures are CPU seconds under a load of 40 to 110, about 1.5 times those of an idle machine.

| Change | Its own gain |
|---|---|
| A cached kernel keeps its object code and a one-line stub instead of its bitcode, which only linking needs | 0.5 s for the compiler's 69 kernels |
| Loading a kernel no longer refreshes Numba's registries or imports its array functions | 0.16 s in a noisy run. With both, the 69 kernels load in 0.3 s instead of 1.1 to 1.4 s |
| The fork server loads every cached signature, and plans examples only on an empty cache | 0.6 to 0.8 s. Each task pays about 0.04 s instead, mostly for Numba to type its arguments |
| SciPy's subpackages are imported on first use, or by the fork server some seconds after it is ready | About 0.6 s |
| Those four together, for the compiler's fork server | 2.63, 3.39 and 3.99 s became 0.78, 1.34 and 0.93 s |
| An agent starts etcd and its fork servers first, and imports aiohttp, Pydantic, FastAPI and SciPy in a thread meanwhile | etcd and the nodes start 0.4 s after the agent instead of 0.9 to 1.3 s |
| `run` searches in a subprocess from its first moment, and the cluster finds the results in the plan cache | The search's 1.5 s overlap the cluster's start |
| The client imports httpx and the report's modules while it waits for the hosts | About 0.9 s leave the critical path |
| `plan` no longer imports the compiler in the parent too | Not isolated |
| Agents, fork servers and the watchdog exit without freeing their objects | Not isolated |
| `HWLOC_THISSYSTEM=0` keeps Mt-KaHyPar from migrating the process's pages | It starts in 0.01 s instead of 0.06 to 0.12 s |

The kernel cache's key no longer has the installation's path, so equal sources share their machine code.
The early start of the compiler's fork server, which needed a global variable, is gone: it now loads faster than etcd starts.

### What failed

- The fork server first imported SciPy one second after it was ready, which is when a small study's tasks arrive. It now waits four.
- Without the example plans, each task imported `numpy.ma` for its first `np.unique`, in 0.03 s. The server now imports it.
- Threads make the study's search slower: 2.2 s with four, against 1.4 s with one. Its kernel calls are too short for the GIL.

### Result

On the otherwise idle machine, `run` took 3.57 and 3.23 s at 86d4a7b, and 6.04 s at 70e37eb between them. That is 1.7 to 1.9 times
as fast, but no run was within the 3.0 s of the target. In an earlier pair, `plan` took 2.9 s at 5d0d589 and 5.7 s at 70e37eb.

What remains is mostly imports of libraries, which are about 2 s of an agent's CPU time, and the three etcd members' start in turn.

## The port

All of the second pass was ported, with these differences:

- The kernel cache also reads a read-only directory, and its key covers a kernel's closure.
- The compiler's fork server still starts before the agent's imports, because it is the last process to become ready. It imports SciPy at once:
  every new plan's prediction needs `scipy.sparse.csgraph`, which each task would otherwise import.
- An early search takes only a circuit of up to 200,000 operations, instead of failing at a memory limit while the cluster waits for its lock.
  It runs only with more than 10 cores, because its server's imports cost 1.7 CPU s, and ten other processes are importing meanwhile.

The machine was never idle for these runs, so they do not show the gain of overlapping. Release 0.4 and the port ran alternately on 32 vCPUs.

| Figure | Load | 0.4 | The port |
|---|---|---|---|
| `run` of the README's study, s | 20 to 30 | 8.2, 8.1 | 7.1, 5.4 |
| The same, with the new planner | 80 | 8.8, 9.6, 8.8 | 7.7, 7.7, 8.1 |
| Its CPU time, s | 80 | 30.1, 30.5, 30.5 | 33.7, 34.9, 34.7 |
| The compiler's imports and kernels, CPU s | 95 | 4.6, 4.8, 4.8 | 3.1, 3.0, 3.1 |

The target of half the time is **missed**. One traced run took 5.9 s: 1.0 s in the client before the watchdog starts, 0.25 s in the watchdog,
2.7 s until the last agent and fork server have imported their modules, 0.9 s of compilation, 0.45 s of shots and 0.6 s to stop and report.
Nine processes import nearly the same libraries. Forking them from one parent that starts with the command would save about 1.2 s, and
over a third of the CPU time, by that trace. It was not built.
