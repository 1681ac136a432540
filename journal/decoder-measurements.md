# Decoder measurements

The full tables behind [the manual's summary](manual-figures.md#other-decoders), and the thresholds of the two `auto` rules in 0.2.0.

## The rules of auto

`decoder = "auto"` reads the circuit before the cut, with trial noise if it has none. The first match applies.

| Case | Decoder | Examples |
|---|---|---|
| A fault does not split into edges, before or after the cut. | `bp-ensemble` | Most qLDPC codes |
| There are hyperedges, and matching fails on single faults over 1.25 times as often as it must. | `bp-ensemble` | The Steane code |
| There are at most 10,000 operations, and splitting Y errors makes matching fail on over 1% of single faults. | `bp-ensemble` | The five-qubit code |
| A detector heralds a fault. | `pymatching-correlated` | `HERALDED_ERASE`, or a flag qubit that a correlated error flips. A herald needs its `DETECTOR`. |
| Otherwise | `matching` | |

The five hypergraph decoders take `detectors`: `"all"` (the default of `bposd`), `"connected"`, or `"auto"`. With `"auto"`, a
model is decoded whole if it has at most 5 times the entries of its connected part, as under Y-biased or
code-capacity noise, or at most 32,768 entries (2,048 for `bp-ensemble`). Otherwise `bp-ensemble` splits
it, and a library gets the connected detectors and the heralds.

## Decomposition for matching

For matching, a fault splits first into other cases of its own channel, then into existing edges,
and last into existing edges and one new edge. Unlike in Stim, every part needs a detector.

## Hypergraph decoders

`python -m benchmarks.decoding.hypergraph_decoders run`, on busy 8-vCPU AMD EPYC machines. The circuits have
both bases' detectors, noise from 0.002 to 0.005, and the baseline plan on 3 to 8 QPUs. A cell has CPU
milliseconds a shot in qpunet (and with the library alone), then qpunet's errors : those of `auto` on the same shots.

| Decoder, `detectors` | [[72,12,6]] | [[144,12,12]] | Transversal CNOT, d = 5 | d = 9 | Color, d = 5 | d = 9 |
|---|---|---|---|---|---|---|
| `auto`, with its error rate | 0.23; 11.5% | 6.4; 11.2% | 0.059; 2.9% | 0.84; 4.4% | 0.031; 1.9% | 0.21; 1.4% |
| `bposd`, all | 890 (770); 584 : 384 | 20,000; 132 : 41 | 170 (180); 63 : 72 | 160 (150); 1,202 : 831 | 21 (19); 66 : 60 | 120 (120); 673 : 339 |
| `bposd`, connected | 24 (24); 101 : 63 | 510 (440); 41 : 9 | 4.6 (4.8); 155 : 106 | 41 (43); 21 : 17 | 0.34 (0.35); 456 : 393 | 7.4 (6.6); 48 : 34 |
| `bplsd`, all | 450 (440); 6 : 6 |  | 35 (33); 17 : 16 | 160 (130); 5 : 4 | 13 (15); 47 : 26 | 120 (120); 3 : 1 |
| `bplsd`, connected | 6.4 (6.6); 529 : 269 | 260 (250); 82 : 21 | 0.72 (0.73); 1,049 : 575 | 2.5 (2.7); 542 : 281 | 0.22 (0.25); 716 : 393 | 2.2 (2); 232 : 100 |
| `relay-bp`, all | 660 (690); 4 : 4 |  | 110 (140); 3 : 6 | 2,100 (2,500); 2 : 0 | 17 (18); 19 : 18 | 340 (300); 0 : 0 |
| `relay-bp`, connected | 24 (28); 100 : 65 | 1,100 (1,100); 10 : 5 | 3.6 (3.5); 198 : 127 | 100 (94); 10 : 9 | 0.84 (1); 513 : 364 | 23 (23); 16 : 10 |
| `tesseract`, all | 620 (580); 2 : 4 |  | 2.6 (2.8); 179 : 177 | 110 (97); 20 : 8 | 3.1 (2.6); 69 : 89 | 64 (54); 5 : 3 |
| `tesseract`, connected | 3.6 (4); 797 : 487 | 190 (180); 141 : 27 | 0.094 (0.071); 946 : 575 | 1.3 (1.4); 1,923 : 553 | 0.035 (0.025); 446 : 393 | 0.4 (0.41); 465 : 298 |
| `chromobius`, all |  |  |  |  | 0.02 (0.025); 815 : 393 | 0.16 (0.17); 624 : 298 |

The connected rows of [[144,12,12]] are from a busy Xeon, where `auto` takes 11 ms. There, with noise at
which most shots fail, `auto` takes 1.3, 13 and 1.2 ms on the first three circuits.

## Model and readout

`python -m benchmarks.decoding.readout`, on one core of a busy Xeon (Emerald Rapids). The circuit is a
rotated X memory with the baseline plan. Ranges are over three runs.

| Distance, rounds, QPUs | Matching graph | Stim's error model of the export | Readout per shot |
|---|---|---|---|
| 3, 3, 2 | 2.0 to 2.2 ms | 1.5 to 1.6 ms | 6.2 to 6.6 ns |
| 5, 5, 4 | 3.0 to 4.9 ms | 10 to 15 ms | 47 to 73 ns |
| 11, 11, 6 | 17 to 20 ms | 142 to 194 ms | 193 to 228 ns |
| 31, 54, 48 | 0.60 to 0.82 s | 9.1 to 10.3 s | 9 to 12 us |

Readout is all of a decoder node's tally except the matcher: detectors, counts, defect lists and the
syndrome cache. The matcher's tables take 0.4 to 0.7 s more at reference size.

## Published circuits

Shalby et al., "Optimized Noise-Resilient Surface Code Teleportation Interfaces" (arXiv:2503.04968),
publish circuits and counts in `QEC-pages/Modular-Surface-code-simulations`. These are their rotated
patches with a gate-teleportation seam, cut over 4 QPUs on an ideal network, with one standard error:

```
python -m benchmarks.analysis.published CIRCUIT_DIRECTORY counts.csv --shots 4000000
```

| Distance | `remote_gate = "gate"` | `"state"` | Stim and PyMatching, uncut, 2,000,000 shots | Published |
|---|---|---|---|---|
| 3 | 0.0694 ± 0.0001 | 0.0693 ± 0.0001 | 0.0692 ± 0.0002 | 0.0679 ± 0.0012 |
| 5 | 0.0523 ± 0.0001 | 0.0523 ± 0.0001 | 0.0523 ± 0.0002 | 0.0543 ± 0.0010 |
| 7 | 0.0363 ± 0.0001 | 0.0365 ± 0.0001 | 0.0361 ± 0.0001 | 0.0361 ± 0.0006 |

## The matcher's speed at 524daa7

```
python -m benchmarks.decoding.decoder speed --processes 1 32 --seconds 0.4
```

CPU time per shot with 32 processes, on a 32-vCPU AMD EPYC (Zen 5) that other work also used. Both
decoders get the same pruned graph and integer weights, and their preferred input: defect lists for
the matcher, packed bits for PyMatching 2.4. Figures are medians of three alternating runs. All of this
section's figures are from commit 524daa7, with that commit's plans.

The main job's 18 configurations, at distance 31. The geometric mean is 23.3, and 22.9 with one process.

| Basis, QPUs, plan | Defects | Matcher, us | PyMatching, us | Ratio (range) | Ratio, 1 process |
|---|--:|--:|--:|--:|--:|
| X, 40, baseline | 1,305 | 99 | 3,811 | 38.5 (33.1 to 39.8) | 26.5 |
| X, 40, state | 2,264 | 307 | 8,036 | 26.2 (25.2 to 29.1) | 29.8 |
| X, 40, auto | 1,223 | 94 | 3,479 | 36.6 (36.1 to 38.9) | 31.6 |
| X, 52, baseline | 1,972 | 226 | 6,359 | 28.1 (24.5 to 31.1) | 28.7 |
| X, 52, state | 2,594 | 417 | 11,691 | 28.8 (24.4 to 29.4) | 29.5 |
| X, 52, auto | 1,831 | 141 | 2,843 | 20.1 (18.1 to 22.7) | 29.1 |
| X, 64, baseline | 2,832 | 481 | 8,571 | 17.8 (16.3 to 21.3) | 16.5 |
| X, 64, state | 3,710 | 866 | 15,026 | 17.4 (16.8 to 18.2) | 16.9 |
| X, 64, auto | 2,559 | 499 | 8,478 | 15.9 (15.8 to 19.9) | 15.7 |
| Z, 40, baseline | 817 | 35 | 908 | 26.3 (20.4 to 30.7) | 23.8 |
| Z, 40, state | 1,020 | 42 | 1,010 | 22.7 (18.9 to 31.7) | 31.6 |
| Z, 40, auto | 836 | 36 | 879 | 26.0 (23.0 to 27.3) | 20.8 |
| Z, 52, baseline | 1,583 | 128 | 3,024 | 23.6 (22.1 to 25.8) | 30.2 |
| Z, 52, state | 2,051 | 173 | 3,812 | 22.1 (21.2 to 22.6) | 23.8 |
| Z, 52, auto | 1,511 | 103 | 2,317 | 21.2 (21.2 to 22.4) | 20.3 |
| Z, 64, baseline | 2,416 | 273 | 6,102 | 22.8 (20.7 to 23.9) | 14.4 |
| Z, 64, state | 3,238 | 392 | 8,315 | 21.1 (20.6 to 23.1) | 22.0 |
| Z, 64, auto | 2,276 | 408 | 7,015 | 17.2 (15.3 to 17.8) | 15.1 |

Small graphs, with the baseline plan at fidelity 0.97:

| Distance | Defects | Matcher, us | PyMatching, us | Ratio (range) | Ratio, 1 process |
|---|--:|--:|--:|--:|--:|
| 3 | 0.9 | 0.08 | 0.22 | 2.9 (2.3 to 3.0) | 3.0 |
| 5 | 4.6 | 0.32 | 1.74 | 5.5 (5.4 to 5.7) | 5.8 |
| 7 | 14.4 | 0.95 | 6.5 | 7.3 (6.4 to 7.6) | 7.0 |
| 11 | 72 | 6.3 | 47 | 7.4 (7.3 to 7.5) | 7.0 |

Far above threshold, with `python -m benchmarks.decoding.decoder worst-case --processes 1 --seconds 0.2`:

| Lattice | Error rate by axis | Defects | Ratio |
|---|---|--:|--:|
| Box, 54 x 30 x 16 | 0.1 | 9,459 | 8.1 |
| Box, 54 x 30 x 16 | 0.45 | 13,031 | 1.9 |
| Box, 54 x 12 x 12 | 0.48, 0.002, 0.002 | 3,955 | **0.7** |
| Box, 30 x 30 x 16 | 0.3, 0.3, 0.001 | 6,870 | 2.4 |
| Line, 20,000 | 0.4 | 9,575 | 9.3 |
| Torus, 64 x 64 | 0.3 | 2,048 | 5.2 |
| Torus, 128 x 128 | 0.3 | 7,906 | 10.9 |
| Torus, 256 x 256 | 0.3 | 31,692 | 64 |
| Torus, 20 x 20 x 20 | 0.1 | 2,924 | 27 |

Each of these rows is a single shot, and shots differ widely at such noise.

## The matcher's exactness before 0.2.0

```
python -m benchmarks.decoding.decoder exactness
```

This takes about 10 CPU-minutes. Random graphs have 2 to 150 observables, parallel edges, edges of
weight 0 and components without a boundary. The codes run below, near and above threshold. A tie is a
shot with PyMatching's weight and another prediction.

| Family | Shots | Wrong weight | Ties |
|---|--:|--:|--:|
| Main-job graphs | 18,432 | 0 | 1 |
| Random graphs, up to 500 nodes | 30,000 | 0 | 5,620 |
| Random graphs, up to 100 nodes | 600,000 | 0 | 64,250 |
| Toric code, 2 and 3 dimensions | 30,000 | 0 | 6,794 |
| Repetition code | 120,000 | 0 | 492 |
| Rotated surface code | 180,000 | 0 | 742 |
| Unrotated surface code | 120,000 | 0 | 689 |
| Total | 1,098,432 | 0 | 78,588 |

The tests also check the predictions themselves: against exhaustive search on small graphs, and by
giving each edge its own observable.

Against a weight scale of 256, the scale of 16 changed the error count by 0.1 +- 0.3%.
