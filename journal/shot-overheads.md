# What a shot costs outside the matcher and the timeline

## Problem

The kernels of the matcher and the timeline had been tuned, but nobody had accounted for the rest of a machine's CPU time.

All figures are from 6 vCPUs of a 32-vCPU Ice Lake Xeon whose other vCPUs were busy, where separate runs differ by 20%. Variants
therefore ran at the same time on the same cores, which makes their ratios repeat within about 3%. The job is one family: the
reference circuit in two bases at five fidelities, on 52 QPUs with one node each, as on 32 cores.

`perf record -e cpu-clock` divided a shot on warm nodes as follows, with the addresses of Numba's code resolved from its object files.

| CPU us a shot, before | Default plan | State teleportation |
|---|--:|--:|
| Link kernels | 32.4 | 39.9 |
| Link nodes: comparing timelines | 1.6 | 1.8 |
| Link nodes: Python and system | 1.4 | 1.7 |
| QPU kernels, and the digest | 15.8 | 19.5 |
| QPU nodes: Python and NumPy | 10.0 | 27.8 |
| QPU nodes: system | 3.3 | 8.0 |
| Matcher | 85 | 111 |
| Joining records, scanning them, listing defects | 7.9 | 9.1 |
| Decoder nodes: Python, NumPy and system | 5.6 | 7.2 |
| Coordinator | 1.8 | 2.5 |
| Hashing the programs after each batch, from a real cluster | 2 to 3 | |

A QPU node's Python is slow because it is cold. Other processes have emptied the core's caches and TLB before each wake-up, which
then costs about 200 us. Its time therefore follows the number of wake-ups, and of distinct functions in each.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Timelines compared by checksums: a task hashes the shared arrays, and each program its own once | 1.6 us | 0.3 |
| Arenas of a quarter of the memory limit instead of an eighth, on 12 QPU nodes with a limit of 6 GiB: QPU and decoder nodes | 134.9 us, 3.1 in the system | 132.5, 2.0 |
| Records scanned where they arrived, with the syndromes' lines prefetched | 6.8 us with the counts | 4.9 |
| That, and defects listed inside the matcher with `vpcompressb`: a whole decoding at fidelity 0.98 | 55.0 us | 49.8 |
| The same at distances 3, 5, 7 and 11 | 12.3, 127, 648, 1,879 ns | 10.6, 116, 611, 1,723 |
| Tables written in whole huge pages, on six graphs | 1 | 0.98 to 1.00 of the matcher's time |
| A link node sends a group's events node by node, and the load average costs one system call: QPU nodes, default and state plan | 29.4, 48.1 us | 26.6, 47.4 |
| Steps that allocate nothing skip the memory limit and the arbiter | 26.6, 47.4 | 25.0, 39.5 (on a 3% faster run) |
| About eight admitted batches instead of two, now bounded by 64 MiB a node | 23.8, 40.4 | 22.4, 33.2 |
| [Programs hashed only if their pages may have changed](#hashing), for each batch | 22 to 37 ms | 2 to 3 |

Gangs now stay open for 20 s instead of 5. On a local cluster, 20% of the batches had loaded their QPU programs again, for about 0.3 us a shot. Now 4% do.

More admitted batches cost up to 64 MiB for each QPU node, within the memory for batches in flight. Padding costs up to 2 MiB of disk for each large program.

## Together

Pools of nodes without and with these changes ran the same programs and the same link kernel at once, three times, with equal digests. The machine's load was 90.

| CPU us a shot, state teleportation | Before | After |
|---|---|---|
| Links | 47.9, 47.5, 44.3 | 43.7, 44.0, 40.2 |
| QPUs | 53.7, 52.3, 52.4 | 38.7, 38.2, 37.1 |
| Decoders | 144.6, 142.4, 144.0 | 135.3, 131.3, 138.8 |
| All nodes | 246, 242, 241 | 218, 214, 216 |

That is 1.11 to 1.13 times as fast, before the hashing. The default plan took 313, 185 and 241 us against 172, 139 and 173, but **that is no fair comparison**:
at this load, ordinary steps of starved decoders lasted 2 s, were taken for long steps, and made the old pool repeat batches. The rows above suggest 1.1 for it too.

A real worker of 6 cores that saw 12 GiB ran the family beside release 0.5.0, once. It includes other changes since then, also to the planner and the timeline.

| | 0.5.0 | Now |
|---|--:|--:|
| Links, QPUs and decoders, us a shot | 71, 30, 123 | 52, 27, 111 |
| The worker's own process, CPU s | 13.7 | 7.1 |
| Peak PSS with three hosts and the mapped programs, GiB | 6.0 | 7.8 |

## Hashing

[Damage on disk](bugs/scheduling/damaged-program-cache.md) must never give a wrong count, so every batch hashed its 90 to 140 MB of programs before it reported.

| Option | Verdict |
|---|---|
| Hash before a window counts, and when an audit differs | Not built. It needs an exchange between leader and executor, and a worker that dies would lose its whole open window. |
| Hold results until one hash covers several | A 4-core worker finishes a member's batch every 5 s, so leases would last several times as long. |
| Sealed copies in shared memory | 2 GB for two families that the system cannot evict, and no huge pages. |
| Hash through a mapping, without the copy | Three quarters of the time is that copy, but a read error would end the agent with SIGBUS. |
| Skip the hash if the files' times and the system's counters of disk reads are unchanged | Those counters changed in every 5 s on a busy machine. |
| Skip it if the files' times are unchanged and no page has been evicted | Chosen. |

Nodes read the page cache, whose bytes change only by a write or by a new read after an eviction. A write changes the file's `ctime`.
An eviction removes the page from every mapping, so the executor maps the files before it hashes them, never touches that mapping,
and later looks in `/proc/self/pagemap` for whether all pages are still there. A failure of the work still hashes everything. So does every batch
on a file system without a block device, such as tmpfs, NFS or an overlay, under `ulimit -v`, beyond 8,192 mapped files,
or while [a process has a file open for writing](bugs/scheduling/write-through-an-earlier-mapping.md).

It costs two things. The mapped files count in the executor's resident size, though they take no further memory. And a bit that flips in the
*memory* of the page cache is now found within about a minute instead of before the next report. Until then only audits guard against it, as they do for the nodes' own memory.

## What did not help

| Variant | Result |
|---|---|
| Payloads in huge pages | Corrections 0.5 us faster, phase 0 and the scan 0.1 each. Arenas would need `MADV_COLLAPSE` and aligned mappings in every reader. |
| The matcher's working memory in one huge page | 0.99 to 1.01 of its time |
| `SCHED_BATCH` for QPU nodes | 37.5 us against 37.0 on the state plan |
| With eight admitted batches, output held for 25 ms | 32.9 against 33.2, and 23.4 against 22.4 on the default plan |

A wrong guess: the first comparison gave tables in huge pages 4%. The variants ran in a fixed order, and shuffling them left 1%.

## What stands in the way

- **Wake-ups.** QPU nodes still spend about 7 us outside their kernels, and 14 on state plans, where a teleported qubit makes a chain of 110 messages.
  Exchanging corrections inside a kernel, through counters in shared memory, might remove half. It was not built: it would repeat the accounting,
  the priorities and the straggler clocks, beside the path that TLS needs.
- **The QPU kernels**, 13 to 16 us against a roofline of 6.5. A tile is 1.4 million instructions, of which 510,000 apply four events on average.
  No machine instruction has over 2% of the samples. Random rows take about a quarter, and the later phases move 19 KB a shot through memory.
- **The scan**, 4 us, waits for memory: it reads 6.6 KB and writes 3.3 KB a shot.
- **Agents and etcd** take 0.17 cores when idle, 0.3 with this family and 0.6 with small codes. Their profile is flat, and mostly replication.
- **A second timeline.** If the family's plans split into eight and two members, links take about 50 us instead of 37.
- **Small codes** are slower than in 0.4.0 only in their links, of which 92% is the timeline's kernel.

## A regression from the checksums

The first version split a whole link group if any member's checksum differed. Intact members with and without `attempt_dephasing` have equal times but other registers,
so one such member ended all sharing. A tester (a model) found it. Groups now split by checksum.
