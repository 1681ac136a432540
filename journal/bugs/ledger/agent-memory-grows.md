# Agents took far more memory than the manual said, and kept it

**Found by** testers (models), with 50,000 queued configurations and on a backlog of 40 real workers.

**Symptom.** The leader took 469 to 562 MiB with that queue, also after its deletion. On the backlog it took 1,177 MiB after 17 minutes, and still grew.

**Causes and fixes.** These are from `mallinfo2`, `tracemalloc` and `/proc/self/smaps`, in a leader that also served the reads.

| Cause | MiB | Fix |
|---|--:|---|
| Free blocks that the C allocator kept, in several arenas | 165 | One arena, blocks from 2 MiB mapped on their own, and `malloc_trim` within 0.5% of the loop's time |
| The scheduler's objects, 1.65 KB for a queued configuration | 80 | Tables and reuse groups are created at their first use, and equal keys are shared. |
| The specs that the scheduler had read once, in the cache of rows | 35 | They have a partition of 2 MiB. |
| Encoded results, which outlasted their sweeps | 35 | A purge tells the caches. The budget of all caches is 128 MiB instead of 192. |
| Compressed rows and records, each in a buffer of its uncompressed size | 19 | A copy |
| Cyclic garbage, such as a closed connection with its TLS buffer of 256 KiB, or a former term's scheduler. A full collection came only after 1,000 times its own duration. | No bound | Growth by half since the last full collection starts one. |
| The programs that a host without nodes had audited in the last minute, mapped to [save their hashing](../../shot-overheads.md#hashing) | Gigabytes of shared pages | Only programs that nodes run are mapped. |

| The queue's case, three cycles, MiB | Queued and read | After the deletion |
|---|--:|--:|
| Before | 432, 443, 468 | 439, 446, 469 |
| Trimming, the specs' partition and the purge's notice | 319, 329, 374 | 256, 266 |
| All | 261, 264, 276 | 225, 236, 241 |
| The same, once large replies were streamed too | 237, 244, 251 | 224, 228, 234 |

An idle agent takes 136 MiB. About 90 MiB stay after the deletion, mostly in Python's arenas of 1 MiB, which a single surviving object keeps. The next queue uses them again.

**A backlog.** `many_workers --workers 40 --cores 4 --users 48` has simulated workers, whose hosts run no real audit. One run on an overloaded machine had no election:

| Minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| The leader, MiB | 252 | 272 | 285 | 294 | 303 | 308 |
| The follower that got the reads, MiB | 240 | 274 | 291 | 313 | 335 | 346 |

That is not flat yet. A census of objects in a second run found only the caches growing, which each finished configuration fills by 9 KB, and the search results.
On the virtual clock, no table of the scheduler grew but one with a limit.

**A long history.** One host with 500,000 finished and 12,000 queued reference configurations, in 4.8 GiB, started in 21 s with 47 s of CPU time and 248 MiB.
Lists took at most 0.11 s. It had 343 MiB after reading 180 sweeps, and deleting 100 sweeps delayed no read by over 0.1 s.

**Rejected.** A limit on all users' queued configurations would let a few users refuse everybody else's sweeps. Loading only a part of each sweep into the scheduler would split its families,
and would not help with many sweeps of 300. So memory is still linear in the queue, and the manual gives the rate.

**Cost.** A host without nodes hashes its programs after each audit. The caches hold a third fewer results.

**Tests.** `tests/ledger/test_caches.py`, `test_cyclic_garbage_stays_within_the_agents_memory`, `test_a_purge_drops_the_cached_results` and `test_work_that_keeps_no_pages_maps_no_file`.
