# Frame programs as bit-level dataflow

This entry describes engine versions 1 to 7. [frame-parts.md](frame-parts.md) continues it.

## Problem

Merging each CX layer per directed QPU pair leaves about 61,000 messages a reference batch on 64 QPUs.
At about 10 us a message in Python that is 37 us a shot, and every exchange is a point where 64
processes on 32 busy cores wait for a time slice.

## Observation

A gate-teleportation correction is an X on the copy and a Z on the root. The X correction never
reaches the bit that the other side sends back, and in a CSS circuit the X and Z halves of the frame
never meet. A surface-code ancilla is fresh in every round, so the chain of corrections that depend on
corrections has constant length however many rounds there are. The 216 exchanges exist only because a
qubit's X and Z rows were treated as one object.

## Options

| Option | Messages per batch | Verdict |
|---|---|---|
| One exchange per layer, by qubit | about 61,000 (estimate) | Not built. |
| Several batches per message | the same, amortised | Not built: multiplies the working set and delays the first result. |
| Send partial bits and superpose by linearity | few | Not built: the messages would no longer be the protocol's measurement results. |
| Single assignment over frame bits, phases by data dependency | 363 (gate), 686 (state) | Chosen. |

Figures are for the reference circuit on 48 QPUs with a graph partition: 4 phases with gate
teleportation and 8 with state teleportation. Random circuits still need about one phase a layer.

Single-qubit gates become renames, and bits that reach no record are dropped.

## Cost

All of a batch's correction bits are alive at once, and values that a later phase reads are kept: 53,000
workspace rows over all QPUs (27 MB a tile) instead of about 4,000. Placing every node that is not an
output in its latest possible phase is what keeps that number down. A tile of the reference circuit is
2.6 million instructions, 1.4 million of them noise, and takes about 7 us a shot to sample and 17 us to
execute. A profile shows cache misses and mispredicted event loops in about equal parts. Prefetching the
port rows and using one 64-word vector per row took the sum from 34 to 24 us (single runs on a shared
machine).

## Folding REPEAT blocks

The plan was to keep periodic blocks folded. It was dropped: mean waits differ from round to round, so
the noise is not periodic even where the gates are, and flat arrays are cheap. Parsing takes 0.08 s,
protocols, schedule and pilot 0.5 s, and lowering 0.7 s, against about a thousand core-seconds of
sampling and decoding a configuration. The stored plan still profits from the periodicity: with
positions as differences it compresses to 3 to 5 KB.
