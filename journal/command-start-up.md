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

## Changes

| Change | Its own gain |
|---|---|
| A plan cache on disk, for stages and for the documents of `plan` | Not isolated; see the repeated `plan` below |
| `run` of a finished sweep starts no cluster | Not isolated; see the finished sweep below |
| The fork server starts before the agent's imports | Not isolated |
| No garbage collection at exit | Not isolated |
| hwloc's probing of each core is off | Mt-KaHyPar starts in 0.027 s instead of 0.066 s |
| The fork server no longer imports aiohttp | 0.3 s |
| Smaller warm-up plans | 0.45 s instead of 1.3 s |

Two designs were considered and not built, so they have no figures: searching in the client while the cluster starts,
and a warm-up in two phases.

## Result

Ratios of the medians of three alternations of e535cc0 and c8cd5bd on an idle machine.
The [benchmarks](../docs/benchmarks.md#commands) list the runs.

| Command | Gain | Target |
|---|---|---|
| `run` with an empty plan cache | 1.44 | 2.5, **missed** |
| A repeated `plan` | 8.1 | 4, met |
| `run` of a finished sweep | 7.8 | 4, met |

The first target allows 3.1 s on that machine. `run` takes 5.3 s, and still 4.5 s after `plan` has filled the cache,
so a faster search alone cannot meet it.
