# From packed records to defect lists

## Problem

Records arrive as one row per measurement, 64 shots a word. The matcher needs each shot's defects. A
reference shot has 52,800 records (6.6 KB) and about 2,500 defects in the decoded component. At
distance 3 a shot has one event, and jobs have 10^9 shots.

The machine was shared, so times vary by up to 2x. Rows of one table come from one process.

## Scatter against transposition

The plan was to avoid a dense transposition: walk each word's set bits and append the node to that
shot's list. That was a wrong guess. It costs a mispredicted branch per word and a dependent store per
defect. A 64 x 64 butterfly is vectorized, and listing then writes eight defects per step without
branching on them. Best of 15, in ns a shot:

| Distance, words a call | Scatter | Transposition | Listing |
|---|---|---|---|
| 3, 512 | 12.2 | 5.2 | 5.8, for cache misses only |
| 5, 512 | 49.6 | 12.6 | 11.0 |
| 7, 128 | 95.9 | 19.1 | 15.2 |
| 31, 1 | 7,791 | 1,290 | 1,508 |
| 31, 8 | 13,291 | 2,807 | 2,295 |

The transposed form is also what PyMatching, plug-ins and `samples` need, so two kernels went away.
The scatter is in the commit "Add readout, tallying, the native error model and the decoders".

## Evaluating detectors

| Change | us a reference shot |
|---|---|
| Auto-vectorized inner loop over words | 8.1 at 1 word a call, 4.0 at 8: the loop's set-up dominates |
| Plain scalar loop | 3.0 at 1 word, but 4 times slower than vectors on wide rows (6.1 ns against 1.4 at distance 5) |
| Explicit vectors with a scalar tail; all events kept in memory; chunks of 16 words | 9 to 13 for a 4,096-shot slice with `decoder = "none"`, because chunks read the rows with a stride |
| Count and transpose 64 rows at a time, over the slice's whole width | 1.4 to 1.8 for that scan |
| Scalar tail as its own loop nest | Scan at 1 word a call: 8.0 to 4.6 |
| Integer kernel in place of `np.bincount` with weights | Not separable from noise in the total; it takes 0.3 to 0.7 |

The total with decoding is 10 to 12 us at reference size on the busy machine, against a goal of a few.
Reading 6.6 KB and writing 3.3 KB of syndromes and 10 KB of defects would take about 2 us at 10 GB/s.
Nodes pass only 1 to 5 words a call, so detectors are evaluated by the scalar loop. It is under a
tenth of the matcher's time, so the work stopped there.

## Syndrome cache

Graphs of up to 256 nodes get a direct-mapped table of 65,536 rows, keyed by the whole syndrome. The
lookup has no branch, and an unused row answers the empty syndrome. At distance 3 the matcher's share
is 6 to 10 ns a shot. At distance 5 with link noise (6.7 events a shot) most shots miss, and the
matcher takes 300 to 480 ns. The first key packed a defect list into 63 bits; it needed the lists
before the lookup and took 20 ns a shot at distance 3, against about 10 now.

## Impossible shots

Treating each measurement as a detector in the backward pass would give sets that grow with the
number of rounds, and then need a large elimination. That was not built. A forward pass over gauge
frames keeps the elimination reduced as it goes. It takes 0.09 s for the reference circuit without
its observable (51,841 checks with 87,651 entries), 2.3 s for a monitored random circuit with 1,000
qubits and 30,000 measurements, and 14 s at distance 99.

## Record blocks

With one row per record for the whole batch, a QPU node copied each decoder's slice with a stride, the
decoder copied each step with a stride, and a step of 8 words ran the scalar loop. Records are now stored
as blocks of 512 shots, one cache line a row. A slice is contiguous, and detectors are evaluated, counted
and transposed as vectors of 8 words. A block is scanned once, however many steps decode it.

| Measurement, on a busy Xeon unless stated | Before | After |
|---|---|---|
| Decoder nodes in a cluster, reference size, `decoder = "none"`, us a shot | 16.6, 18.0, 20.1 | 12.5, 12.2, 11.9 |
| The same on 8 vCPUs of Zen 4 with warm nodes, against 21da57e | 11.2, 8.2, 12.5 | 4.5, 3.7, 5.4 |
| `benchmarks/readout.py` at distance 31, with defect lists, us | 12.6 to 20.5 | 10.2 to 17.4 |
| At distance 3, ns | 37 to 54 | 10.7 to 14.6 |
| At distance 3, after constant widths in the cache lookup, ns | | 5.9 to 6.5 |

What remains of a reference shot is 0.9 us to join the QPUs' blocks, 2.5 to 4.5 to scan them and 2.2 to 3.3
to list defects. The guess for the scan was 1.5 us, but a block of 3.4 MB does not fit in the L2 cache.

A slice receives every block that it touches, so slices are whole blocks unless a block takes over 2 s to
decode. A configuration's first batches were at first still cut by words, which sent 15% more record
bytes over 500,000 shots.

Evaluating detectors on the QPU nodes and sending only the decoded half would halve the record bytes. It
was not built, because QPU programs would then depend on the decoder.
