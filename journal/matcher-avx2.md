# The matcher on AVX2

## Problem

Decoding had to become 2.2 times as fast as in 0.4 for the reference sweep to gain 1.7 times. [The auction](matcher-auction.md) gave 1.6 with AVX-512, but 1.3 with AVX2.
**The target was missed: the result is 1.4 to 1.5 times.**

All figures are CPU times on a 32-vCPU Zen 3 at 3.2 GHz, under a load of 20 to 95 from other work. It has no hardware counters, so profiles are timer samples.
Release 0.4.0 planned the cuts and sampled their shots. Versions alternated on blocks of 256 shots, on three cores at once. Processes of the same code differ by up to 3%.

## Result

`Matcher.decode` in us a shot, on five cuts that no tuning used, with the tables mapped from ext4:

| Basis, QPUs, fidelity, partition, remote gate (defects) | 0.4.0 | With the auction | Now |
|---|--:|--:|--:|
| X, 46, 0.95, graph, state (2,937) | 291 | 224 | 203 |
| Z, 52, 0.96, graph, auto (1,993) | 119 | 93 | 83 |
| X, 64, 0.97, auto, auto (1,966) | 108 | 89 | 78 |
| Z, 58, 0.98, auto, state (1,532) | 67 | 55 | 51 |
| Z, 64, 0.99, auto, gate (899) | 33 | 27 | 25 |

The three cores gave 1.42, 1.41 and 1.39 times 0.4.0's speed in total. The ten cuts of the tuning gave 1.45 to 1.52, from 120 to 81 us, with tables on tmpfs.
There the tables have no huge pages, which costs 2 to 8%. A lattice with 17,500 defects a shot takes as long as with the auction alone, and shots of three defects take 1.05 times 0.4.0's time.

The weights equal PyMatching's on 1,110,960 new shots, of which 40,960 are from these five cuts. Code for AVX2, x86-64-v2 and a generic processor gave identical tables and predictions
on three cuts and 1,000 random graphs. The code compiles for AVX-512 and has no separate path for it any more, but has not run there.

## What gained

Time without the change, on four cuts:

| Change | Time without it |
|---|--:|
| Near rows in three short loops, and compression of 8 lanes by a table instead of an emulation of 16 | 1.04 |
| A block of bids is computed before any is applied, and eight bidders' minima are reduced together | 1.04 |
| Far rows are prefetched as soon as a member's next event is to extend its reach | 1.01 to 1.03 |
| Blocks of 24 vertices instead of 64, and both lines of a list prefetched | 1.02, and 1.08 on the large lattice |

The first guess was that LLVM's emulation of 16 lanes was the loss. Removing it gained 1% by itself. The loops are bound by the latency of their chains, of about 90 cycles, and the
scheduler holds only two iterations. Computing bids in blocks had failed on a Xeon with both hardware threads busy, where only the number of instructions counts.

A loop that appends to lists took 10 cycles an entry. Its loads of a list's end apparently wait for earlier stores whose addresses came from such loads. With the stores in a second loop it takes 5.

## Roofline

Cycles a defect, for the mean of 1,820 defects. The shares are from the profile of four cuts, and the unit costs from isolated loops.

| Stage | Cycles | Limit |
|---|--:|---|
| Gathering near rows | 21 | 4 to fetch the row, and 1 for each of 12 lanes, scalar or vector. The gather instruction takes 2.5 a lane. |
| Starting lists | 17 | Two compressions and seven stores |
| Reverse edges | 13 | 5 to append and 2.5 for the nearest neighbour, for each of 1.5 edges |
| Mutual pairs, input and output | 12 | |
| Auction | 21 | About 45 a bid |
| Far rows and searches | 23 | Over half is waiting: a miss takes 150 to 210 ns |
| Trees and blossoms | 33 | About 160 an event, in dependent loads and mispredictions |

The target was 91 of these 140 cycles. The estimated floors of 7, 25 and 56 us would be 27 to 72 cycles, so this design cannot come near them on this processor.
Readout takes 1.9 us a shot with its records in the cache, and listing the defects 2.7. Neither was changed.

## Rejected

| Design | Time against the version without it |
|---|---|
| Byte flags, a bit mask for each row, and scalar code for each edge (`experiments/matcher/flag_row_scan.patch`, for 30d7e3e) | 1.00, also with the stores in a second loop |
| 16-bit vertex numbers in the node table | 0.98, with a limit on a shot's size |
| Gathering in scalar registers | 1.03 |
| Vectors of four lanes for a near row's last columns | 1.01 |
| Near rows of 8, 10 or 15 entries | 1.13, 1.04, 1.04 |
| Lists at a stride of three cache lines, to use every set | 0.99 |
| The whole state in one huge page | 1.00 |
| Bidders in a strided order, so that a block has no neighbours | 1.01 |
| Three or ten rounds; extensions only in later rounds | 1.00 to 1.03 |
| Half price steps, steps of at most 24, or negative radii | 1.00, 1.04, 1.04 |
| Suspending a tree before its first far rows | 1.02, once they are prefetched |
| Prefetching an event's mate, or a member's nesting | 0.99 |
| A node's deeper levels in one page | 0.98 to 1.04 |
| Tables: groups of 16 sources, fewer operations an arc, other steps of the radius | 0.91 to 1.23 of the build time |

Not built, with the measurements that decided it:

- **Symmetric rows, which need no reverse edges.** An isolated loop took 53 cycles for 23 neighbours, against 51 for the first three stages above.
- **Lists on demand.** The auction and the trees scan an estimated 37% of the vertices, and each would then cost about 65 cycles and often a cache miss.
- **Rows shared between rounds.** The weights of the five Z memories repeat almost exactly. In the five X memories, which cost more, a third of the edges differ from the next round's.

## It was slow with AVX-512

The work above ran only on processors without AVX-512. The [first run on real machines](where-the-time-goes.md), which have it, showed decoders at 125 us, where release 0.3 had 138.
On a Xeon (Emerald Rapids) under a load of 35 to 60, versions then alternated on one core, 24 times over 256 shots. Times are relative to the state above:

| Version | X, 0.95 (2,506 defects) | X, 0.97 (1,873) | Z, 0.96 (1,960) | Z, 0.99 (865) |
|---|--:|--:|--:|--:|
| Release 0.4 | 1.21 | 1.10 | 1.13 | 0.90 |
| The same source, compiled for Haswell | 0.81 | 0.78 | 0.75 | 0.68 |
| The auction alone (30d7e3e), which had its own path for AVX-512 | 0.72 | 0.65 | 0.63 | 0.51 |

So the "faster" matcher had lost nearly all of its gain there. The disassembly showed why. With 512-bit registers LLVM merges the permutation of 8 lanes with the
interleaving that follows, no longer recognizes it, and moves each lane through the stack: 60 instructions for each half row.

| Change | Its own effect on the time |
|---|---|
| Name the instruction, `vpermd`, wherever AVX2 exists | 0.79, 0.74, 0.72, 0.64, from the ratios to 0.4 before and after |
| With AVX-512, compress all 16 lanes at once | 0.96, 0.90, 0.92, 0.91 |
| With AVX-512, also gather in the same loop | 0.96, 0.99, 0.97, 0.91 more |
| Hardware gathers (rejected; measured before the first change) | 0.98 to 1.05 |
| No prefetch of a list's second line (rejected) | 1.00 to 1.02 |

Together that is about 0.73, 0.66, 0.64 and 0.53, or 1.65 to 1.75 times release 0.4. The code for AVX2 is as fast as before, and gives equal weights and predictions.
The timeline, the frames and the readout were checked for the same kind of loss, by compiling them for both instruction sets on that Xeon, and have none.
The lesson is to read the generated code on both kinds of processor whenever a kernel relies on LLVM's pattern matching.

### An independent check

A tester (a model) that wrote none of the matcher used its own generators and its own PyMatching graphs, on that Xeon. No shot needed the fallback.

| Graphs | Count | Shots | Weights that differ from PyMatching's |
|---|--:|--:|--:|
| Stim's memories, distances 3 to 13 | 45 | 459,000 | 0 |
| Grids, nearest neighbours, complete graphs and trees with chords, up to 600 nodes and weights from 0 | 2,400 | 720,000 | 0 |
| Cuts of the reference circuit | 4 | 6,144 | 0 |

Of these 1,185,144 shots, 1,040,785 had a defect. Code for AVX-512 and for AVX2 gave identical predictions and weights on all of them.
