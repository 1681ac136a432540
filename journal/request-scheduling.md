# How requests share an agent

## The problem

One legal request could hold a host's event loop for 15 s, and a leader is deposed after 1.25 s of silence. Each route had its own defence: a thread,
a subprocess above 1 MiB, a lock for each user, or a loop that paused between configurations. Testers found four gaps, which had three causes.

- One item of a loop could take seconds, since a configuration has up to 4 MiB and a result up to 6,000,000 counts.
- Limits were for one user, and 40 users multiplied them. Threads did not help: Pydantic and msgspec hold the GIL, and the replica shares their pool.
- Replies were built whole, and nothing bounded the uploads of all users.

## The design

| Rule | Module in `host/server` |
|---|---|
| All requests together get 20 to 100 ms of each pass of the loop. Further steps wait, ordered by the ratio of their wait to their time so far. | `cooperation.py`, applied by `admission.py` to every route |
| Work on over 256 KiB of JSON runs in a subprocess, at most 4 at once for each type. | `request_tasks.py` |
| Results and lists stream in parts of 1 MiB. A read first keeps the rows that can still change, so it shows one position. | `bodies.py`, `encoded_results.py` |
| Uploads, and large inputs of analyses and archives, share 384 MiB ([now 512](bugs/interfaces/slow-upload-blocks-other-users.md)). | `admission.py` |

A stream cannot send `102 Processing`, so it sends spaces between JSON tokens. It cannot report an error either, so it drops the connection.

**Rejected, without a prototype.** Spooling replies to a file keeps `Content-Length`, but results must stay readable on a full disk. Resuming steps in their order of arrival
makes a small read wait for 40 large ones. Resuming the cheapest first starves large reads on a busy host.

## Measurements

`python -m benchmarks.traffic.large_requests`, with three hosts and the clients on 4 shared vCPUs, at load averages of 35 to 75. Each figure is **one run**.
A stall is the slowest reply of any host's `/health`. A read is another user's slowest list on the leader. Memory is the leader's peak, which is 140 MiB when idle.

| Request | Users | MB each | Stall, s | Read, s | MiB |
|---|--:|--:|--:|--:|--:|
| Submit 300 configurations | 40 | 0.04 | 0.26 | 0.63 | 178 |
| Submit 10,000 configurations | 1 | 1.3 | 0.21 | 0.35 | 179 |
| The same, with **2 elections** and 9 replies of 503 | 40 | 1.3 | **1.58** | **2.17** | 776 |
| Submit 12 configurations with 3.9 MB of links each | 1 | 47 | 0.19 | 0.50 | 229 |
| Rerun it; download its files | 1 | 11 | 0.19; 0.02 | 0.42; 0.02 | 167; 160 |
| Submit one long circuit | 1; 40 | 233 | 0.22; 0.25 | 0.39; 0.40 | 1,017; 1,076 |
| Download its files | 40 | 1.6 | 0.11 | 0.07 | 144 |
| Read 10,000 results without shots | 1; 40 | 24 | 0.03; 0.24 | 0.16; 0.68 | 247; 673, after 400,000 cancellations |
| Read their progress | 40 | 2.4 | 0.13 | 0.82 | 715, likewise |
| Read 60 results with 65,536 outcomes | 1; 40 | 87 | 0.42; 0.20 | 0.44; 1.14 | 327; 450 |
| Download them as JSON | 1; 40 | 94 | 0.03; 0.19 | 0.06; 0.26 | 290; 689 |
| Compare them | 1; 40 | 87 | 0.03; 0.47 | 0.05; 0.35 | 265; 804 |
| Any route for results with 1,000,000 measurements, or with 50,000 batches | 1 | Up to 13 | 0.05 | 0.08 | 180 |
| Back up 10,000 configurations | 1 | | 0.02 | 0.03 | 171 |
| A body with two million unknown keys | 40 | 21 | 0.16 | 0.39 | 527 |
| The cluster's status, metrics, the schema or the dashboard's Plotly | 40 | Up to 4.7 | 0.16 | 0.35 | 161 |

A sampler of the loop's stack found what the four cases had hidden.

| Finding | Change | Before | After |
|---|---|--:|--:|
| The leader decoded each long list to schedule and forecast it. | It hashes the list instead. | A read of 2.4 to 3.2 s, and an election | 1.0 to 1.3 s |
| It then loaded one such configuration after the other. | A slice that overruns is followed by an equal pause. | 1.0 s | 0.5 s |
| An upload was copied three times on the loop. | It is written in chunks, and its circuits stay in the subprocess's reply. | A stall of 0.4 to 0.5 s | 0.2 s |
| Parsing long lists spent half of its time in the garbage collector. | That subprocess disables it. | 28 s | 14 to 17 s |

The longest remaining steps are the application of 10,000 configurations, a full garbage collection (0.2 to 0.5 s) and the one copy of a large upload.
When 40 users submit 10,000 configurations each, the first two can follow each other, which was taken for the cause of the elections. It was [the checkpoints](bugs/ledger/large-checkpoints-depose-leader.md).
Storing a long circuit takes about four times its size, mostly for its compression.

## Cost

Median milliseconds of three alternating runs, on one host.

| Request | 0.5.0 | Now |
|---|--:|--:|
| Submit 1 configuration | 13.4, 12.1, 13.3 | 12.9, 14.0, 13.0 |
| Submit 100 | 42, 41, 34 | 45, 43, 47 |
| Submit 300, now in a subprocess | 104, 110, 111 | 165, 162, 126 |
| Read 1 result | 4.4, 3.9, 3.3 | 4.1, 4.0, 4.7 |
| Read 100 | 6.3, 6.1, 6.0 | 7.0, 7.7, 7.0 |
| Read 300 | 11.7, 11.8, 11.2 | 12.9, 12.3, 9.5 |
| List 20 sweeps | 4.6, 4.6, 4.8 | 4.8, 5.1, 4.4 |

A result or a submission over 256 KiB now needs the fork server, and gets 503 while that starts.
