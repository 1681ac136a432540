# Tuning the matcher

Graphs A to D and the method are those of `matcher-algorithm.md`. The machine has no hardware
counters, so profiles come from timer samples mapped to the generated code.

## Limits

Under load this machine ran a dependent multiply-add chain at 2.3 GHz. A dependent load took 8 ns
within 256 KB, 20 ns within 512 KB, 72 ns within 2 MB and about 200 ns beyond. The row scan ran at
about 0.25 ns an instruction, with a flat profile.

| Stage | Work per defect on A | Share on A | Share on C |
|---|---|---|---|
| Near rows and candidate lists | 1 cache line; about 85 instructions, and 50 per edge | 42% | 17% |
| Mutual neighbours, input and output | three passes over the vertices | 16% | 5% |
| Trees and blossoms | | 34% | 50% |
| Far rows | | 2% | 10% |
| Graph searches | | 2% | 18% |

Reading one prefetched row and testing its 14 entries takes about 20 ns of A's 45 to 100, so no
matcher of this kind can be more than a few times faster there. The first wrong guess was that
branch mispredictions would dominate. In the first version two thirds of the time on a sparse graph
were cache misses on rows that were not prefetched or not yet loaded.

## Tried

Time relative to the version before; differences under 3% are noise.

| Change | Time | Decision |
|---|---|---|
| Far rows for 128 neighbours, not 256 | 1.08 (A) to 1.40 (C) | Rejected |
| Far rows for 64 neighbours | 1.19 to 1.89 | Rejected |
| 16 levels, not 8 | 0.98 to 0.84 | Rejected: 27 MB and 0.6 s more for each configuration, on every host |
| Near rows of two cache lines | 1.12 | Rejected |
| Levels of 16 entries, not 32 | 1.06 | Rejected |
| AVX-512 gather and compress for rows (`experiments/matcher/gather_row_scan.py` in e80f4d3) | 0.97 | Rejected: the gather alone took as long as 14 scalar tests |
| Row hits as bit masks, not an array | 0.97 | Kept: less code |
| Lists as (start, stop) at a stride of 16 | 0.97 | Kept |
| Lists of 8 candidates | 1.02 | Rejected |
| Event queue of 16 slots, not 32 | 0.97 | Kept |
| No vectorising or unrolling in the inlined loops | 1.03 | Kept: it compiles about 1 s faster, and avoids gathers |
| Leaders, so that a blossom's largest child is not relabelled | 1.00 | Kept for `matcher-worst-case.md` |
| Second greedy pass (`experiments/matcher/greedy_second_pass.patch` in e80f4d3) | 0.97 in two runs | Rejected: a second copy of the matching logic |
| Prefetching the next root (`prefetch_next_root.patch` in e80f4d3) | 1.00 | Rejected |
| Non-temporal row prefetch (`non_temporal_prefetch.patch` in e80f4d3) | 1.00 | Rejected |
| Prefetch distance 12 or 64, not 24 | 1.00, 1.02 | Unchanged |

The patches apply to commit d24e65e.

## Shots that exceed the cache

At distance 101 on 1,000 QPUs a shot has 24,400 defects, against 1,940 at distance 31, and a defect took
six times as long. The guess was graph searches, since offsets beyond 16 bits end a node's rows. They were
860 nodes a shot. Cycle counters around each stage showed all stages slower: the state is 5 MB, and every
pass fetched it again. Cycles per defect, medians over 256 shots, on a busy machine:

| Version | Candidates | Mutual neighbours | Pass 0 | Later passes | Total | Total at distance 31 |
|---|---|---|---|---|---|---|
| Before | 270 | 100 | 470 | 250 | 1,160 | 190 |
| Lists of one cache line, state prefetched 1,536 vertices ahead, four passes alternating by block | 98 | 16 | 160 | 170 | 500 | 150 |
| The same with later passes 128 vertices behind instead of 512 | 74 | 13 | 138 | 240 | 510 | 160 |
| 512 behind, and prefetching nesting, node tables and the next far rows | 72 | 13 | 116 | 108 | 340 | 160 |
| 1,024 ahead, only pass 0 by block | 77 | 12 | 102 | 95 | 310 | 165 |
| 1,024 ahead, two passes by block, 768 behind (kept) | 74 | 12 | 102 | 85 | 300 | 160 |

Each row is the better of two runs. A short lag makes trees grow into unmatched regions. Three
alternations of the whole kernel gave 511 / 169, 423 / 262 and 537 / 301 ns a defect (old / new), and
100 / 112, 94 / 87 and 83 / 98 at distance 31, whose shots keep their order and their results. Part of
the remaining factor of 2 is the graph: 4.0 candidates a vertex against 3.4, and 30% more blossoms.

On a cluster the large circuit still costs 21 times the reference's decoder time for 12.6 times the defects, and
23 times its link time for 13.6 times the pairs ([measurements](measurements-0.1.md#ten-times-the-circuit)). Ordering
link requests in tiles across waves would keep their clocks in the cache, but changes the bits, and was not built.

Running the trees directly behind the candidate scan would fetch the state once instead of three times.
It was not built: the safe lag is about 12 rounds, or 1 MB, which is no longer in the cache either.

## Table building

A binary heap took 1.2 to 1.5 s for 256 neighbours of 26,400 nodes. A bucket queue gained less than
expected (1.0 to 1.2 s), because the cost was the branch on each arc. Filtering the arcs without a
branch first gave 0.6 to 0.8 s. The bucket queue is why edge weights are limited to 4,095.

## Compile time

A cold compilation took 18 s. Numba passes `forceinline` on to every function that an inlined kernel
calls, so the blossom code was compiled into the tree loop several times. Setting it explicitly, and
marking the large kernels `noinline`, gave 8 to 11 s for 4% in speed, and 2.5 s more for the tables.
Numba also optimises each callee before it is inlined, so `optsize` on the caller alone did not stop
LLVM from vectorising the candidate loop.

## Short augmenting paths without a tree

Decoding was 58% of the reference sweep. Cycle counters on a busy Xeon (Emerald Rapids), in us a shot, for four
distance-31 cuts of 21da57e with T2 = 90 s, which stood in for the shorter schedule:

| Graph (defects) | Candidates | Mutual neighbours | Pass 0 (trees) | Later passes (trees) | Of those: far rows, searches |
|---|---|---|---|---|---|
| E: Z, F = 0.99 (814) | 18 | 5 | 8 (50) | 1 (2) | 0, 0 |
| F: X, F = 0.97 (1,826) | 57 | 13 | 60 (236) | 21 (16) | 4, 4 |
| G: X, F = 0.95 (2,663) | 88 | 15 | 133 (494) | 134 (54) | 19, 37 |
| H: X, state, F = 0.96 (2,677) | 105 | 20 | 141 (471) | 130 (48) | 19, 37 |

A tree of pass 0 took 250 ns for two or three scans. The commonest is a chain a - b = c - d whose middle was
matched first. Growing a and d alone makes all three edges tight, so it needs no labels and no event queue.

Times are medians of 160 alternations of 32 shots on one core, relative to 21da57e. Rows marked * are from 32
alternations without pinning, and vary by 5%.

| Change | E | F | G | H | Decision |
|---|---|---|---|---|---|
| `match_short_paths` | 0.95 | 0.91 | 0.92 | 0.91 | Kept |
| With loop indices hidden from LLVM | 0.94 | 0.89 | 0.90 | 0.88 | Kept |
| With boundary matches in the same pass | 0.93 | 0.87 | 0.88 | 0.87 | Kept |
| The second row with 16 levels | 0.93 | 0.88 | 0.83 | 0.83 | Rejected again: 26 MB and 0.6 s on every host, for 1% on typical plans |
| * `noimplicitfloat` alone | 1.01 | 0.99 | 1.00 | 1.00 | Rejected |
| * Near rows of 9 entries alone | 0.96 | 0.98 | 1.02 | 0.98 | Rejected |
| * Twice the members in passes 0 and 1 alone | 0.98 | 0.98 | 1.01 | 1.01 | Rejected |

The disassembly showed that `optsize` does not stop LLVM from vectorising the candidate scan with gathers on this
processor. That looked like the cause, and was a wrong guess: the scalar loop, which LLVM then unrolled, took as long.
`minsize` changed nothing either. Afterwards the profile is flat: about 265 instructions a defect before any root grows.

Not built, with the estimates that decided it:

- **Lists on demand.** Only roots and their mates need candidates, but rows must then be symmetric and twice as long.
  By instruction count that saves about 7%, before the doubled cache traffic.
- **A certificate of the logical class for a slab along one boundary.** The slab's own gap must exceed the plain distance
  from its far side to the other boundary. Defects about halve distances, so the slab would be two thirds of the graph.

### Deep tables for dense graphs

The rejection of 16 levels came from a processor with a 300 MB cache. On 8 Zen 4 vCPUs with eight processes, on the
rebuilt planner's cuts, a graph search misses the cache on most nodes. Ranges over four processes, against 8 levels:

| Change | Z, F = 0.99 | X, F = 0.97 | X, F = 0.95 | X, state, F = 0.96 |
|---|---|---|---|---|
| 16 levels (59 MB, 1.3 s) | 0.98-1.01 | 0.96-1.00 | 0.86-0.93 | 0.91-0.95 |
| 24 levels (85 MB, 1.8 s) | 0.99-1.01 | 0.96-0.99 | 0.80-0.86 | 0.85-0.93 |
| 8 levels of four rows | 0.97-1.05 | 0.96-0.99 | 0.89-0.94 | 0.94-1.02 |
| Passes by block, as for large shots | 1.00-1.05 | 1.00-1.05 | 0.97-1.03 | 0.90-0.99 |
| Near rows of 10 entries | 0.94-1.02 | 0.94-1.01 | 0.95-1.01 | 0.93-0.99 |

A graph now gets 24 levels if over 8% of its nodes are expected to be defects, which lies between the second column
(7%) and the last two (10%). The last three changes were within the noise, or no better than more levels.
