# The batch size of a slow decoder

## Problem

The default batch depended on the circuit alone. With `bposd` on [[72,12,6]] and `max_errors = 20`, 79,104 shots
were decoded and none committed after 70 s. That run now stops after 192 shots and 21 errors.

## Options

| Option | Verdict |
|---|---|
| Time a few shots | The batch size selects the shots, so results would depend on the machine's load. |
| Batches that grow | Needs no cost model, but the ledger, leases and replay assume one size. Not built. |
| A size that depends on `max_errors` | Stops closest to the limit, but plans and batches are reused across values of it. |
| A power law in the model's entries and expected defects | Chosen. |

The stream key keeps the circuit's own batch size, so a run that fits in one small batch has the same shots
under every decoder.

A first version kept the circuit's batch whenever it took under 16 s, so that matchers would share their
shots. The new default decoder then fell under that limit, and stopped the run above at 11,951 errors.
Hypergraph decoders now keep it only under 2 s. They get 0.25 s a batch; less would load the control plane.

A plug-in's cost is unknown, and asking it would run its code in the compiler. It is presumed to take 30 ms a
shot, or as long as BP+OSD if Stim cannot decompose the model, and gets 16 s of that a batch.

## The laws

`benchmarks/decoding/decoder_cost.py` draws 80 bicycle, color, transversal and surface circuits with noise from 0.0004 to
0.013. The laws were fitted to seed 0. Measured over predicted time on seed 1, on a busy machine:

| Decoder | Least | 10% | Median | 90% | Most |
|---|---|---|---|---|---|
| `bp-ensemble` | 0.31 | 0.50 | 1.6 | 4.3 | 7.1 |
| `bposd` | 0.17 | 0.31 | 1.6 | 2.7 | 3.7 |
| `bplsd` | 0.31 | 0.44 | 1.3 | 3.1 | 4.8 |
| `relay-bp` | 0.17 | 0.34 | 1.2 | 2.4 | 14 |
| `tesseract` | 0.20 | 0.33 | 1.4 | 3.6 | 117 |
| `chromobius` | 0.49 | 0.68 | 1.0 | 1.1 | 1.3 |
| `pymatching` | 0.64 | 0.80 | 1.1 | 1.8 | 2.2 |
| `pymatching-correlated` | 0.58 | 0.71 | 1.0 | 1.4 | 1.5 |
| `matching` | 1.9 | 2.7 | 6.1 | 13 | 29 |

The worst case makes a batch of 30 s. Two laws are not the fit. That of `bp-ensemble` has a negative exponent
of the entries, which would be wrong for a large, quiet circuit. That of `matching` comes from the reference
sweep; the script's figure includes packing the syndromes, which was not timed apart.
