# Preparing a configuration on each machine

## Problem

Every machine rebuilds a configuration's programs and decoder tables before its first shot ([program-transfer.md](program-transfer.md)).
On one-core workers that took 5 to 8 core-seconds at reference size, and was the main cause of lost core time.

All figures below are user plus system CPU seconds on a 32-vCPU machine under a load of 40 to 130, where one run varies by 30%.
The circuit is the Z memory of distance 31 and 54 rounds on 52 QPUs. Whole tasks ran in a fork of a process with its kernels loaded.
Nothing here was measured on a one-core worker.

| One profile, at fidelity 0.97 | Committed plan |
|---|---|
| QPU programs | 1.36 |
| Decoder tables | 0.50 |
| Schedule | 0.47 |
| Verification | 0.31 |
| Waiting sites and pilot | 0.28 |
| Link program | 0.19 |
| Parsing and protocols | 0.20 |
| Total, with 62,000 page faults | 3.55 |

A new plan from a search result adds the trials of its finalists, the summary's prediction (0.6) and the decoder model (0.5).

## Changes

Each row but the second times that stage alone, five times, alternating old and new code in one process.

| Change | Before | After |
|---|---|---|
| No verification of a committed plan, whose digest is compared with the verified one's | 0.16 | 0 |
| `call_cached` for the schedule and the templates: whole task, without the cache and with two hits | 2.0 to 2.7 | 1.3 to 1.6 |
| Sort nodes by QPU first, and by phase within the processor's cache | 0.32 to 0.52 | 0.20 to 0.40 |
| Write `decoder.bin` without joining it in memory | 0.042 | 0.012 |
| Search only strong channels for a depolarizing part | 0.068 | 0.045 |
| Number a block's sites by run lengths instead of binary searches | 0.17 to 0.30 | 0.16 to 0.27, within noise |

A template is a QPU program without its probabilities. `call_cached` hashes the contents of all arguments, and the caller removes
the probabilities from them. An explicit key of settings was rejected on paper: a forgotten setting would give wrong programs,
whereas a function cannot depend on an argument that it does not get. Hashing takes 0.04 s. A task with two misses took 2.6 to 2.8.

In a `qpunet run` at distance 15, two bases at three fidelities left one schedule and two sets of templates. The bases have
different operations, so they cannot share templates. At reference size, fidelities 0.95 to 0.98 shared both entries, and 0.99 had its own.

The entries take 52 MB for a routing and a basis. In the stage cache they would each wait for `fsync`, and 40 of them would evict
every search from a user's plan cache. They therefore have their own directory, which no restart keeps.

## Result

Five fidelities in sequence from empty caches, old and new code at the same time, three times. All program digests are equal.

| | Old | New |
|---|---|---|
| Committed plans, all five | 14.9, 16.7, 16.2 | 9.8, 10.5, 10.3 |
| The first, 0.97 | 2.8, 3.7, 4.5 | 2.5, 3.8, 2.6 |
| A hit with shallow tables, 0.98 | 3.1, 2.6, 2.7 | 1.3, 1.0, 1.3 |
| A hit with deep tables, 0.96 | 3.4, 3.4, 3.3 | 2.0, 1.6, 2.2 |
| A later miss, 0.99 | 2.5, 2.8, 3.1 | 2.1, 2.5, 2.5 |
| New plans from one search result, all five | 28.7, 30.4, 31.2 | 29.0, 27.1, 23.8 |

## What failed

| Option | Page faults | Time |
|---|---|---|
| The nodes' malloc settings | 67,000 to 48,000 | System time 0.40 to 1.06 without, and 0.52 to 1.21 with them |
| Those and `glibc.malloc.hugetlb=1` | 41,000 to 4,000 | 9.9, 10.2 and 11.6 for the five committed plans |

The guess was that system time follows the number of faults. With huge pages most later tasks did save 0.1 to 0.3 s of it, but the first task
after a start took up to 1 s more.

## What remains

Of a hit, a third to a half is the decoder's tables, whose weights differ at every fidelity. The pilot and the link program take
about 0.3 s together. Both read the pairs' errors, so sharing them needs the same split as the templates. Parsing and protocols
take 0.1 s each or less, and were left uncached. So were the trials, the prediction and the error model of a new plan, which run once in a cluster.
