# One budget for an agent's caches

The budget is now 128 MiB: see [a later bug](bugs/ledger/agent-memory-grows.md).

In an earlier one-hour soak, an agent still grew by 0.3 MiB a minute. It had nine caches with separate limits, and those of
the tables counted JSON bytes, although a list of integers takes five times more in memory. They were probably still filling.

`ledger/caches.py` now has one budget of 96 MiB, and each table states how much its rows expand. A test checks that with
`tracemalloc`. The budget has three fixed parts. A single LRU was rejected on paper: reading one large sweep's plans once would
evict every user's encoded results.

`benchmarks/traffic/agent_memory.py` completes, cancels and reads about 170 configurations a second on one host:

| Minute | 0 | 1 | 2 | 5 | 10 | 13 | 16 | 19 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Configurations | 0 | 12,600 | 22,200 | 52,200 | 101,400 | 134,400 | 170,400 | 203,400 |
| RSS, MiB | 111.6 | 211.0 | 228.1 | 234.5 | 236.3 | 238.6 | 238.6 | 238.7 |

The 31 MiB beyond the start and the budget were not broken down; checkpoint buffers and the allocator's free lists are in them.
Outside the budget are 32 bytes for each sweep ever submitted, and the unfinished work: with 50,000 queued sweeps, three agents
together held 574 MiB (PSS). A host also keeps at most 128 configurations' programs open, which was unbounded before.
