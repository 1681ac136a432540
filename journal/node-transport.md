# The nodes' transport and memory

All figures are from a shared 32-core AMD EPYC virtual machine under other load. CPU times repeat
within about 10%; wall times did not, and are not quoted.

## Problem

A reference shot moves about 25 KB between processes: 9.2 KB of link events, 8.7 KB of corrections and
6.6 KB of records. Circuits with many dependent remote gates send thousands of frames a batch.

## Options

`experiments/transports.py`: CPU time per frame for sender and receiver together, three runs.

| Frame | Raw sockets and epoll | uvloop, `BufferedProtocol` | ZeroMQ, `copy=False` |
|---|---|---|---|
| 2 KB | 45.2, 33.5, 12.3 us | 24.7, 30.7, 11.6 us | 106.8, 31.3, 33.1 us |
| 64 KB | 28.0, 26.9, 26.4 us | 21.2, 21.6, 21.4 us | 68.0, 69.1, 70.0 us |
| 512 KB | 99.2, 97.2, 139.7 us | 92.4, 92.4, 122.2 us | 177.6, 161.2, 341.6 us |

ZeroMQ costs two to three times as much, and adds a thread to every node. The guess that raw sockets
would beat uvloop was wrong: uvloop is 5 to 20% cheaper per frame. At 1,000 frames a reference batch
that is 5 ms of 3 s or more. Raw sockets stayed for what they allow:

- dropping a cancelled attempt's queued frames, so that a paused peer does not pin them;
- reporting a task only once its frames have left, so that a finished node needs no watching;
- stamping a frame just before its system call, which the straggler test depends on;
- one write per peer for all steps of a millisecond.

Agents use asyncio for their few control frames.

Shared memory was not built [at first](#shared-memory). It would remove the system time below, about 15 us of a 190 us shot
without decoding and 2% of the main job, but gangs across machines need the socket path anyway, and
`/dev/shm` is 64 MB in a default container. `vmsplice` was rejected because the sender could reuse a
page that the receiver has not read.

## Each change by itself

Reference circuit, 64 QPU nodes, `decoder = "none"`, four batches in flight, CPU time per shot with the
system time in brackets. Single runs.

| Variant | Link | QPU | Decoder | Page faults a batch |
|---|---|---|---|---|
| As built | 127.7 (3.3) us | 50.4 (9.6) us | 10.8 (2.4) us | 6,000 |
| Default malloc | 143.7 (19.5) | 67.3 (28.5) | 12.5 (3.8) | 109,000 |
| Decoder steps not cut to 4 MB of records | 145.9 (3.1) | 53.8 (9.5) | 13.6 (6.9) | 3,900 |
| Send buffers capped as by `wmem_max` = 208 KB | 149.8 (3.4) | 60.9 (13.3) | 12.1 (2.8) | 6,300 |
| malloc with transparent huge pages | 138.5 (2.9) | 57.8 (12.6) | 13.8 (3.9) | 300 |
| `SCHED_BATCH` | 154.9 (2.9) | 56.7 (11.5) | 13.7 (2.9) | 10,400 |

The last three ran beside a baseline of 140.2 (2.9), 57.3 (11.3) and 11.7 (2.5), so none of them
matters. Keeping freed pages gains 36 us of system time a shot and doubles the nodes' memory, from 1.4
to 3.2 GB. Giving the pages back after 10 s was too early: on a small machine batches are that far apart,
and QPU system time rose from 11 to 46 us.

Link nodes wait up to 0.1 s for their output to leave before the next tile, so that with small send
buffers a QPU does not wait a whole tile for the rest of a frame. Its gain was below the noise here.

## Fork server

Importing Numba and loading the kernels takes about 2.5 s, and a process then has 78 MB of anonymous
memory. Forked after `gc.freeze()`, an idle node has 2.5 MB of private memory. 1,024 nodes from one fork
server were ready in 14 s at a load average of 19, with 2.6 GB in all.

A 20,401-qubit circuit (distance 101, 50 rounds) on 1,000 QPUs gave the same digest on 1,000 nodes as on
16. Connections open on first use, and the cut is local, so a batch has 8,705 correction frames.

## Frames on a busy machine

The table of options has warm caches. In a full cluster a frame costs about 100 us at its two ends: a state
plan with 0.18 more frames a shot than a gate plan took 20 us more. Decoder slices are therefore at least
4 ms per QPU instead of 1, and a correction that completes no phase no longer causes a step. Neither gain
was measured by itself.

These did not help, on 8 vCPUs of Zen 4 in alternating runs:

| Variant | Default, us a shot | Variant |
|---|---|---|
| Huge pages in malloc, QPUs | 32, 26, 37 | 29, 32, 42 |
| Batches of 32,768 shots, with half the frames, QPUs | 32, 26, 37 | 36, 35, 28, with up to 45% more memory |
| `SCHED_BATCH`, all roles with decoding, mean of 5 | 236 | 234 |
| `SCHED_BATCH` with time slices of 20 ms | 236 | 234 |

So the guess that nodes lose time by evicting each other's caches was wrong.

## Shared memory

The first section rejected shared memory at 2% of the main job. With faster links, sockets had become a quarter of the QPU nodes'
time: the kernel zeroes a buffer, and the bytes are copied into it, out of it, and once more to their rows.

A QPU node now computes its messages and records in an *arena*, a memory file of up to 256 MiB that `/dev/shm` does not limit. Its first
frame to each peer carries the file's descriptor, and later frames carry offsets. The receiver clears a flag in the arena when its last view of a
payload is gone, so a release costs no message. Small payloads, other machines, a full arena and a `ulimit -v` or `-f` use the socket as before.

| Default reference plan on 52 QPU nodes, single runs on a loaded Ice Lake Xeon | Sockets | Arena |
|---|---|---|
| System time of QPU nodes, us a shot | 11.1 | 2.3 |
| The same in the first six batches | 26.4 | 10.5 |
| System time of decoder nodes | 2.7 | 1.6 |

The second column also has the smaller workspace of [the frames in two parts](frame-parts.md), which affects the second row.

| Decision | Rejected, and why |
|---|---|
| The receiver maps the arena | `sendfile` from it, with `SIOCOUTQ` to learn when a page is free, keeps one copy. |
| One arena for each node | A file for each buffer needs thousands of descriptors and mappings in each decoder. |
| A closed connection replaces the whole arena | Clearing its flags could overwrite records that a live receiver still decodes. |

[frame-parts.md](frame-parts.md) also corrects the last guess of the previous section in part. Scheduling classes still change nothing, but
batches that share their wake-ups do cost less.

The figures above are from commit 07e0bb3. A review for the port to engine 8 changed four things:

| Defect | Change |
|---|---|
| A cancelled attempt's queued references kept their flags, and pinned their regions until the node was idle. | Discarding a frame clears its flag. |
| A page that the system refused would raise SIGBUS, and a failure to create an arena would end the node. | Pages are allocated first. Either failure selects the sockets. |
| Arenas escape the limit on a batch's private memory, but add to the resident size by which a killed node is blamed. | A host's arenas share an eighth of its memory limit. |
| An idle node kept its connections to a paused peer. | It closes them, as before. |

The arena alone, in the [pool of the port](frame-parts.md#the-port-to-engine-8), alternating on a busy machine. The digests were equal.

| CPU us a shot | Sockets | Arena |
|---|---|---|
| QPU nodes | 26.1, 22.8, 25.1 | 20.7, 18.2, 23.3 |
| Their system time | 8.2, 5.4, 6.9 | 1.4, 1.1, 1.7 |
| Decoder nodes, without a decoder | 5.4, 4.9, 6.1 | 3.6, 2.8, 4.4 |
