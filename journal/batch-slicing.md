# Cutting a batch across nodes

## Problem

Decoding takes from 0.03 us to seconds a shot, three agents share the same nodes, and one configuration
must fill the machine while a small job still passes it.

## Options

| Option | Verdict |
|---|---|
| One decoder per batch | A reference batch decodes for 10 s or more, which is then both the first result's delay and the tail. Filling 32 cores holds 32 batches of 108 MB. |
| Decoders pull small slices | Every slice costs a frame from each QPU, and a request to each. 64-shot slices would be 32,768 frames a batch. |
| Work stealing between decoders | Needs a second protocol and a view of all decoders. Not built. |
| Slices sized at the start to level the decoders' backlogs | Chosen. At most QPUs x decoders frames, 2,048 at reference size, and a slice of 512 shots varies little. |

A slice is not a unit of scheduling. Nodes run steps of about 50 ms in a fair queue, and cut a 64-shot
word into single shots for slow decoders. Partial tallies go out every 0.5 s, so a retry decodes only what is
missing: sampling again is the cheap part.

## Batches in flight

A batch has four link tiles at reference size, so one batch occupies about five cores when decoding is
cheap and all of them when it is not. The target is three times what Little's law gives from measured CPU
times. Measured latency was not used, because it grows with the number in flight. At distance 7 on four
cores, twice (3 batches) used 90% of the cores and 5 batches 96%, in single noisy runs.

A first version also capped memory at 192 MB a core. That allowed two reference batches on eight cores,
at most eight link tiles, so a core idled whenever a batch was past its links. The cap is now a quarter of the machine's memory;
one reference configuration of 1,000,000 shots on a default 32-core cluster peaked at 7.9 GiB (PSS).

## Wrong guesses

- Steps sized by time alone gave one shot per call to a plug-in with a fixed cost above 50 ms. The
  decoder's sizer now estimates that cost and keeps it under a quarter of a step.
- Short steps were assumed. A plug-in that starts slowly or hangs would have held every decoder, even
  after a cancellation. Hence the task markers in shared memory, the reserved eighth, and the kill.
  Killing on every cancelled *attempt* was rejected: a retry would kill nodes that are still loading
  the same program, which fails the other attempts in turn.

## Packing

`benchmarks/throughput/packing.py --decoder none --shots 400000`, one run on 32 cores at a load average of 40 to 90
from other programs, with every buffer's first page faults included:

| QPUs per node | Link | QPU | Decoder | All nodes | Correction bytes | Peak PSS |
|---|---|---|---|---|---|---|
| 1 | 174 us | 95 us | 35 us | 304 us | 8,725 | 8.2 GiB |
| 4 | 184 us | 100 us | 39 us | 323 us | 4,362 | 9.9 GiB |
| 64 | 151 us | 75 us | 26 us | 253 us | 0 | 20.3 GiB |

Stim's ptb64 took 171 us on the export in the same run, so the target of matching it is missed, mainly by
the link timeline. With warm nodes, one QPU per node took 128 + 50 + 11 us. Packing buys little because
corrections are a few large frames. It costs memory: every node that has held a whole batch keeps its pages.
