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

## 5. Long chains of edges

The chains above have at most four faults. An estimate later found that a repetition code of distance 21 failed on six
flips beside a color code. The color code only made the sector large, so that `stop_nconv` fell to 4. Min-sum carries
information a few columns along a chain, and the lanes that converge first all take the side of the first row's boundary.
The same happens to a surface code with heralds.

Mispredictions in 2,000 random parts of a shortest logical error, each with less than half of its faults:

| Code, and faults | Before | `stop_nconv = 16` | **Rematching** |
|---|--:|--:|--:|
| Repetition 11 beside a color code, 5 | 331 | 0 | 0 |
| Repetition 21, 10 | 606 | 0 | 0 |
| Repetition 51, 25 | 472 | 212 | 0 |
| Surface code 15 with erasure, 7 | 14 | 0 | 0 |
| Time on the five circuits of section 1, one run each | 1 | 1.8 to 3.2 | 0.7 to 1.2, which is noise |

More first iterations or a scaling factor of 1 did not remove the failures either. *Rematching* gives the solution's columns
with at most two rows to the exact matcher, and takes its result if that is lighter. It leaves out columns whose weight a herald or
the other basis has lowered. Otherwise one erasure anywhere in the shot would outweigh the gain. The five circuits' errors changed by at most 2.
Chains of hyperedges still have no such guarantee.

## The libraries' options

The accepted ranges had been guessed. ldpc 2.4.1 reads `max_iter = 0` as the number of columns and `ms_scaling_factor = 0`
as 1 - 2^-iteration. Its `serial_relative` schedule sorts a stored order in place, so 7 to 11 of 150 corrections depended on
the shots before them. That order is now reset for each shot.

## Result

The gain in accuracy paid for one solution fewer (`stop_nconv` from 4 instead of 5, and half as many in small sectors), which
returned most of the time. Errors, and CPU milliseconds a shot in three alternations:

| Circuit | 0.2.0 | Now |
|---|---|---|
| [[72,12,6]] | 475; 0.19, 0.28, 0.25 | 460; 0.32, 0.31, 0.26 |
| [[144,12,12]] | 54; 7.0, 6.7, 6.0 | 42; 7.4, 6.6, 8.3 |
| CNOT d = 5 | 639; 0.060, 0.047, 0.042 | 611; 0.032, 0.035, 0.057 |
| CNOT d = 9 | 105; 0.79, 0.69, 0.62 | 74; 0.57, 0.57, 0.86 |
| Color d = 9 | 112; 0.26, 0.21, 0.16 | 94; 0.16, 0.16, 0.19 |
| [[144,12,12]], every shot fails | 9.0, 10.2, 10.4 | 16.6, 17.1, 19.3 |

The CNOTs of the problem have 8, 0 and 0 errors in 20,000,000 shots each.

`python -m benchmarks.decoding.error_floor faults --shots 20000 --checks 20 --seed 2`, a seed that no tuning used. A cell has
mispredictions, and in brackets those that Tesseract avoids, scaled from 20 of them. From four faults on, the ensemble
still has up to several times Tesseract's failures. Matching loses about the same factor, as it ignores Y errors' correlations.

| Family | QPUs | Distance | Decoder | Single faults | Pairs | Triples | Four faults |
|---|--:|--:|---|--:|--:|--:|--:|
| bicycle | 1 | 6 | bp-ensemble | 0 (0) | 0 (0) | 2 (0) | 24 (14) |
| bicycle | 1 | 10 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 1 (1) |
| bicycle | 1 | 12 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| bicycle | 3 | 6 | bp-ensemble | 0 (0) | 0 (0) | 3 (1) | 25 (9) |
| bicycle | 3 | 10 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 1 (1) |
| bicycle | 3 | 12 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| cnot | 1 | 5 | bp-ensemble | 0 (0) | 0 (0) | 203 (0) | 435 (44) |
| cnot | 1 | 7 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 15 (8) |
| cnot | 1 | 9 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| cnot | 3 | 5 | bp-ensemble | 0 (0) | 2 (0) | 185 (0) | 383 (77) |
| cnot | 3 | 7 | bp-ensemble | 0 (0) | 0 (0) | 1 (0) | 22 (11) |
| cnot | 3 | 9 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| color | 1 | 5 | bp-ensemble | 0 (0) | 274 (0) | 1116 (0) | 2494 (374) |
| color | 1 | 7 | bp-ensemble | 0 (0) | 5 (0) | 42 (0) | 312 (187) |
| color | 1 | 9 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 28 (20) |
| color | 1 | 13 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| color | 3 | 5 | bp-ensemble | 0 (0) | 155 (0) | 705 (0) | 1639 (328) |
| color | 3 | 7 | bp-ensemble | 0 (0) | 7 (0) | 35 (5) | 199 (90) |
| color | 3 | 9 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 19 (16) |
| color | 3 | 13 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| color-xyz | 1 | 5 | bp-ensemble | 0 (0) | 333 (0) | 1323 (0) | 2700 (0) |
| color-xyz | 1 | 9 | bp-ensemble | 0 (0) | 0 (0) | 1 (0) | 26 (13) |
| color-xyz | 1 | 13 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| color-xyz | 3 | 5 | bp-ensemble | 0 (0) | 256 (0) | 864 (0) | 1781 (178) |
| color-xyz | 3 | 9 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 19 (13) |
| color-xyz | 3 | 13 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| honeycomb | 1 | 3 | matching | 0 (0) | 570 (314) | 1198 (479) | 1855 (742) |
| honeycomb | 1 | 4 | matching | 0 (0) | 29 (14) | 131 (46) | 268 (121) |
| honeycomb | 1 | 6 | matching | 0 (0) | 0 (0) | 0 (0) | 4 (4) |
| honeycomb | 3 | 3 | matching | 0 (0) | 309 (232) | 804 (322) | 1380 (552) |
| honeycomb | 3 | 4 | matching | 0 (0) | 14 (8) | 88 (31) | 212 (106) |
| honeycomb | 3 | 6 | matching | 0 (0) | 0 (0) | 0 (0) | 1 (0) |
| surgery | 1 | 3 | matching | 0 (0) | 3388 (1186) | 4541 (1589) | 5754 (1726) |
| surgery | 1 | 5 | matching | 0 (0) | 0 (0) | 387 (232) | 700 (350) |
| surgery | 1 | 7 | matching | 0 (0) | 0 (0) | 0 (0) | 33 (31) |
| surgery | 3 | 3 | matching | 0 (0) | 2929 (879) | 4081 (1224) | 5280 (1056) |
| surgery | 3 | 5 | matching | 0 (0) | 0 (0) | 332 (266) | 620 (372) |
| surgery | 3 | 7 | matching | 0 (0) | 0 (0) | 1 (1) | 34 (29) |
| y-noise | 1 | 3 | bp-ensemble | 0 (0) | 1495 (0) | 2823 (0) | 3812 (0) |
| y-noise | 1 | 5 | bp-ensemble | 0 (0) | 0 (0) | 95 (0) | 244 (12) |
| y-noise | 1 | 7 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 8 (3) |
| y-noise | 3 | 3 | bp-ensemble | 0 (0) | 1187 (0) | 2309 (0) | 3240 (0) |
| y-noise | 3 | 5 | bp-ensemble | 0 (0) | 2 (0) | 98 (0) | 275 (55) |
| y-noise | 3 | 7 | bp-ensemble | 0 (0) | 0 (0) | 0 (0) | 12 (5) |
