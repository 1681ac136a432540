# The error floor of bp-ensemble

## Problem

A transversal CNOT at noise 0.0002 had the rates 3.2e-6, 3.5e-6 and 6.1e-6 at distances 5, 7 and 9. Belief
propagation (BP) that did not converge returned its last hard decision, which left detectors unexplained.
[The first measurements](hypergraph-decoding.md) had concluded that no OSD step was needed. They were all made at error
rates above 1%, where a floor of 1e-5 is invisible.

Sampling shots finds such failures too slowly. `benchmarks/decoding/error_floor.py` decodes chains of nearby faults
instead. A color code of distance 13 failed on 106 of 50,000 pairs, and Tesseract corrected all 100 that it was given.
Two faults that share two of their three detectors have several equally likely explanations, and min-sum splits its
belief between them, so that no fault is chosen.

There were four separate causes. The figures are single runs on a busy 32-vCPU EPYC, whose times vary by 30%.

## 1. Corrections that do not explain the syndrome

A cluster now grows from each violated row by Gauss-Jordan elimination, in the order of BP's marginals. It adds only
columns that a violated equation needs, so it is small where BP nearly succeeded. The library's OSD was not used: it
eliminates the whole matrix, and its floating-point order would differ between machines.

Errors on the cut circuits of `benchmarks/decoding/hypergraph_decoders.py`, each row adding to the one above:

| Change | [[72,12,6]], 4,000 shots | [[144,12,12]], 300 | CNOT d = 5, 20,000 | d = 9, 2,000 | Color d = 9, 8,000 |
|---|--:|--:|--:|--:|--:|
| 0.2.0 | 475 | 54 | 639 | 105 | 112 |
| Complete the merged result | 475 | 53 | 631 | 94 | 110 |
| Also the result of the other basis | 450 | 44 | 607 | 84 | 117 |
| Also each lane before it is merged | 465 | 40 | 596 | 75 | 92 |
| Exchange a column for its pivots where that is lighter | 437 | 39 | 593 | 72 | 93 |

Ordering by the marginals' magnitudes changed nothing. A lane's completion stops at a cluster size:

| Rows | [[72,12,6]]: time against no completion | Color XYZ d = 9: failures in 40,000 triples |
|---|--:|--:|
| 64 | 1.8 to 2.0 | 7, with one leg fewer |
| **32** | 1.1 to 1.5 | 5 |
| 32, in half of the lanes | 1.0 | 10 |
| 24, and stopping after the first leg without a violation | 1.1 | 17, and one pair at color d = 13 |

Shorter legs saved no time, as more lanes then need completing. Where every shot of [[144,12,12]] fails, the last
completion spans the whole sector, and took the time from 9 to 35 ms. Taking the newest violated equation first, and no
exchanges in clusters above 256 rows, brought that to 21 ms.

## 2. Sectors lower the distance

After that, the CNOT of distance 5 still failed on 9 of 20,000 pairs. The guess was that BP's first iterations
converge to a heavy solution, but 40 solutions changed nothing, while one basis alone and the whole model both had no
failure. The weights that one sector implies for the next are only approximate: one fault lowers the weights of several
columns that exclude each other.

The whole model is ten times as slow under BP. A branch-and-bound search on it, with a hash table for the last fault,
takes 1 to 4 us for a pair, against 10 to 90 us for the ensemble. It proves the likeliest error, or leaves the shot to BP.

For three faults the proof rarely finishes, because four light faults weigh less than three rare ones. Failures in
10,000 triples (microseconds each), then in 10,000 chains of four:

| Search | Color d = 7 | The same, cut | Color d = 5 | Honeycomb d = 3, cut |
|---|---|---|---|---|
| Up to two faults | 66 (164), 172 | 40 (97), 124 | 767 (153), 1,404 | 209 (35), 443 |
| Three, if proven | 52 (132), 170 | 39 (168), 122 | 651 (80), 1,310 | 196 (27), 438 |
| **Three, within 1.5 times the bound on four** | 17 (13), 164 | 24 (15), 111 | 538 (7), 1,248 | 196 (4), 430 |
| Three, within 9 times | 17 (23), 164 | 23 (15), 111 | 538 (9), 1,248 | 196 (6), 430 |

The factor hardly matters. It is there for models with very uneven weights, where many likely faults beat three rare ones.
A failed search for three faults costs about as much as BP, so it runs only if a shot has less than one fault on average.

## 3. Matching under Y-biased noise

Errors in 4,000 shots of a rotated surface code, at distance 5 and then 9:

| Noise | `matching` | `pymatching-correlated` | `bp-ensemble` | `bposd`, d = 5 |
|---|---|---|---|---|
| Depolarizing | 107, 95 | 78, 30 | 80, 35 | |
| Y on data qubits | 278, 124 | 150, 47 | 48, 10 | 48 |
| The same, and measurement flips | 152, 75 | 96, 18 | 35, 6 | 35 |
| Y after every gate | 203, 285 | 98, 76 | 38, 6 | 47 |
| Y bias of 12 on data, depolarizing gates | 229, 205 | 123, 69 | 132, 68 | |

In the fourth row matching reads as above threshold, far below the code's threshold. `auto` now counts the Y share of
the input's channels, which needs no second error model and does not depend on the distance or the cut.

## 4. Correlated matching with heralds

At distance 3, correlated matching mispredicts two single faults of a surface code that plain matching corrects. At noise
0.0002 and erasure 0.002 it had 150 errors in a million shots, and the ensemble 89.

A test of single faults that switched only such circuits was built and dropped: a threshold plot would then mix two decoders.
The ensemble is now the default for all heralds. Errors (microseconds a shot):

| Distance, noise, erasure, shots | `pymatching-correlated` | `bp-ensemble` |
|---|---|---|
| 5, 0.001, 0.03, 20,000 | 300 (52) | 245 (26) |
| 9, 0.001, 0.035, 5,000 | 76 (1,128) | 64 (343) |
| 15, 0.001, 0.04, 1,000 | 31 (12,387) | 26 (6,266) |
| 15, 0.007, 0.003, 1,000 | 4 (1,604) | 4 (4,510) |

Plain matching has no floor. On surface codes of distance 3, 5 and 7, cut with full packing, with state teleportation and by
default, it corrected every single fault. It missed up to 4 of 10,000 pairs at distance 5, and none at 7.

## The libraries' options

The accepted ranges had been guessed. ldpc 2.4.1 reads `max_iter = 0` as the number of columns and `ms_scaling_factor = 0`
as 1 - 2^-iteration. Its `serial_relative` schedule sorts a stored order in place, so 7 to 11 of 150 corrections depended on
the shots before them. That order is now reset for each shot.
