# Many nodes on one machine

## Problem

1,024 nodes on 16 hosts kept 76% of the default cluster's throughput in one short run, and the main job peaked
at 18 to 22 GiB. Nobody knew why: the benchmark reported only totals.

Two set-ups appear below. *Quiet* is the main job with 200,000 shots on an otherwise idle 32-core Zen 3 machine,
in three alternating runs. *Small* is 20 to 24 reference batches through real node pools without a ledger, on 8
cores of a busy machine, twice each. Its CPU times vary by 10% and its memory by about as much.

## Where the time went

CPU seconds by role at commit 30b7f7e, quiet, in the fastest of the three runs:

| | Wall, s | Agents | Link | QPU | Decoder | QPU nodes' memory |
|---|--:|--:|--:|--:|--:|--:|
| Default | 72.5 | 17 | 796 | 237 | 960 | 5.0 GiB |
| 1,024 nodes | 89.2 | 98 | 1,102 | 271 | 1,044 | 28.7 GiB |

1. **Retries.** A link tile was one step of 0.6 to 1.7 s. On an overloaded machine it passed the 2 s after
   which a node counts as blocked, and other configurations' attempts started again: 72 attempts for 24 batches
   in the small set-up with 16 hosts. At 20,000 qubits a tile takes 10 s.
2. **Cold nodes.** An agent opened another gang whenever its last one was busy, on its own host's nodes first.
   Hundreds of nodes each faulted in a batch's buffers and kept them.
3. **Too many batches.** Each agent divided the machine's target by the number of coordinators that a decoder
   had seen in the last second. On an idle cluster that is 1, so 16 agents could start 8 batches each.
4. **Health checks** visited all 1,024 nodes five times a second in every agent, and took 74% of a busy agent's
   profile and 45% of an idle one's.

The guesses beforehand were cold nodes, connections and duplicate compilation. Compilation took the same time
on both clusters, and retries were not on the list. The benchmark's own monitor also listed all processes once
per agent for every sample.

The fixes at commit bd97612 gave 78.6, 73.4 and 72.0 s for the default cluster and 77.0, 73.5 and 72.0 s for the
large one, against 91.3, 74.3 and 72.5 s and 107.4, 89.5 and 89.2 s. The default cluster's peak memory went from
15.1-16.7 to 13.8-14.7 GiB, and the large one's from 42-43 to 28 GiB. Fixing item 3 and the matcher's array came
later, and gave 11.7 and 18.6 GiB in single runs on a busy machine.

## Each change by itself

Small set-up. Except where stated, the row removes one change from the finished code.

| Change | Without | With |
|---|---|---|
| Link tasks pause between lane groups (the old code against the new, 3 hosts) | 45 attempts for 20 batches | 20 |
| All agents share the few QPU nodes that a program keeps busy (16 hosts) | 214 and 182 CPU s, 13.7 and 13.4 GiB in QPU nodes | 147 and 126 s, 4.5 GiB |
| Two large batches at a time on a QPU node (3 hosts) | 2.6 and 2.4 GiB in QPU nodes | 2.1 and 1.9 GiB |
| The same with 18 batches in flight, one run | 8.4 GiB | 4.8 GiB |
| Frames leave after every 512 KiB, not at the end of a step | 0.95 GiB in link nodes | 0.70 GiB |
| A share for each host of the machine (16 hosts, one run) | 19 batches in flight, 3.6 GiB in link nodes | 13, and 2.0 GiB |
| The matcher maps its candidate array (the same run, six programs) | 2.7 GiB in decoders | 1.3 GiB |
| Decoder steps of 512 shots | 221 and 191 us a shot | 188 and 216 us: noise |

- The decoder's step was kept because one process shows the cost: 175 us a shot in steps of 64 shots, 153 at
  128 and 132 at 512.
- The candidate array is a 33 MB budget of which a shot uses a few percent. A node's `malloc` never maps memory,
  so each cached decoder took resident pages from the heap, and the heap grew again.
- With 64 QPUs on a node, the old code peaked at 12.3 GiB and the new at 5.9, because fewer nodes hold a batch.
- The narrower health check was not timed alone. All changes together cut the 16 agents from 98 s to 61 s.

Short link steps first made memory worse, from 4.6 to 8.4 GiB in QPU nodes. Configurations now share a link node
evenly, so their batches finish together and reach the QPUs together. That is what the admission queue is for.
They also delay a sweep's first commit, from 5.4-5.8 s to 6.4-7.3 s, apart from one cold run of the old code.

One case may have become slower. A chain of 2,000 dependent remote gates on 8 QPUs took 12.6 and 20.4 s for 16
batches against 8.7 and 9.2 s, with equal CPU time, on 8 cores of a busy machine. Without the ledger the order was
reversed, 18.6 s against 24.8. Such a batch uses one core, while the cost model expects a third of its gang to
work, so 9 in flight are too few; item 3 had hidden that in short runs by starting all 16. Not fixed.

| Rejected | Why |
|---|---|
| A minimum of one batch per agent instead of two, as the fix for item 3 | It changed nothing, because the count of coordinators was the fault. The minimum of one stayed. |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 130 and 137 CPU s against 128 and 133. |
| Admission by the coordinator | It bounds nothing with 16 agents. Not built. |
| Admission by count alone | Circuits with thousands of exchanges need many runs at once to fill the cores, and in a chain of QPUs a run uses one core. So small phases are exempt, and idle cores admit more. Neither case was timed without its exemption. |
| Shared memory between nodes | System time is 3% of the quiet run. Not built. |

## 1,000 QPUs

Every node was sent all 1,000 addresses, by every agent, for every gang. It now gets its peers', from the
program's manifest. A waiting attempt probed all of its QPU nodes five times a second, and now does so
every 1.2 s at this size, which delays noticing a paused one by up to 1 s.

Six batches of the distance-101 circuit, on 3 hosts sized for 4 cores, before the change to the probes. These are
single runs, under so much other load that the unchanged decoder varied from 8 to 16 ms a shot:

| | Link | QPU | Agents | Nodes' peak memory |
|---|--:|--:|--:|--:|
| Old, 1,000 nodes | 4.3 ms | 2.6 ms | 0.6 ms | 10.5 GiB |
| New, 1,000 nodes | 3.8 ms | 2.1 ms | 0.3 ms | 6.1 GiB |
| New, 16 nodes | 4.1 ms | 1.0 ms | 0.1 ms | 7.9 GiB |

All three gave the same digests. A batch on 1,000 nodes has 1,000 link frames, 8,705 correction frames and 1,000
record frames for each decoder slice.

## Batches that exceed a machine

Spreading the QPUs is easy, because gangs could already span machines. But if each of k machines coordinates one
batch over all k, every machine holds as much as before. So a coordinator reserves its share on each machine first.

| Option | Verdict |
|---|---|
| The leader limits such batches | It knows nothing about memory, and could not tell which machines a gang will use. |
| A lock held by one node of each machine | A paused node or coordinator would block everyone. |
| An expiring table in the socket directory, served by any node | Chosen. A refusal releases everything, so there is no deadlock. |
| Run the batch in parts on one machine | A QPU's digest covers its whole records, so the engine would have to change. |

Three machines on loopback with a limit of 700 MiB ran four batches of 2^20 distance-9 shots in 25 s, with the
digest of one unlimited machine, which took 15 s.

## A paused node held the reservation lock

Reservations were first one file under `flock`. The test that pauses remote nodes then hung in one full run:
its batch retried for minutes while two healthy nodes answered. The pause follows a release at once, so the
likely holder was a paused node. A new test pauses a node that reserves in a loop, and fails with the lock.
Entries are now files whose names hold their values, so creating one is atomic and nothing is locked.
