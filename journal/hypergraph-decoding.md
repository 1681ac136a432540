# Decoding hypergraphs

## Problem

With detectors of both bases, `bposd` took 0.8 s a shot on [[72,12,6]], 14 s on [[144,12,12]] and 135 ms on a
distance-5 transversal CNOT. The targets were 5, 20 and 10 ms on cut circuits, with at most 1.5 times its errors.
`auto` must not depend on optional packages: `relay-bp` has no wheel for Python 3.12.

Figures here are single runs on a busy Xeon, on Stim's samples of circuits that were used for tuning.
[The manual's](manual-figures.md#other-decoders) come from other noise values, cuts and seeds.

## First guess: drop the other basis and call a library

Errors / shots, and milliseconds a shot:

| Decoder | Uncut [[72,12,6]] | CNOT, d = 5 | Color, d = 5 |
|---|---|---|---|
| `bposd`, all detectors | 0 / 79, 633 | 9 / 854, 59 | 6 / 2,000, 13 |
| `bposd`, one basis | 12 / 2,000, 4.9 | 38 / 2,000, 1.8 | 8 / 2,000, 0.22 |
| BP+LSD, one basis | 15 / 2,000, 3.0 | 51 / 2,000, 0.44 | 17 / 2,000, 0.15 |
| Relay-BP, first solution, one basis | 8 / 2,000, 0.85 | 40 / 2,000, 0.38 | 17 / 2,000, 0.10 |
| Tesseract, one basis | 5 / 1,644, 9.1 | 39 / 2,000, 0.51 | 7 / 2,000, 0.32 |

That meets the times but doubles the CNOT's errors. The guess that one basis costs little accuracy was
wrong, so `bposd` still reads all detectors by default. Under code-capacity and Y noise one basis had 3.3
and 4.0 times the errors, and the whole model is at most 4 times as large: hence the size ratio in the rule.

## What was built, and each part's gain

**Lanes.** Min-sum on 16 int16 lanes, row after row. The row update takes 90 us for 30,672 entries, or 3 ns for
16 lanes of an entry. On one basis of [[72,12,6]] it took 0.03 ms for 68 errors in
20,000, 28 times as fast as the fastest library. Iteration counts have a heavy tail, so refilling lanes would
leave small slices waiting for one shot. A hard shot gets all lanes instead.

**Sectors.** Decoding the other basis first, and lowering the weights that it implies:

| Errors, ms | One basis | Two sectors | Whole model, on a quarter of the shots |
|---|---|---|---|
| Uncut [[72,12,6]], 20,000 shots | 74, 0.03 | 23, 0.05 | 7, 0.94 |
| CNOT, d = 5, 20,000 | 464, 0.02 | 323, 0.03 | 70, 0.58 |
| Color, d = 7, 20,000 | 44, 0.05 | 29, 0.04 | 4, 0.91 |

With observables of both bases, a third pass repeats the first in full: 0.24 ms against 1.9 for the whole model of
[[72,12,6]] (14 and 15 errors), and 1.5 against 11 for [[144,12,12]].

**Merging clusters.** `experiments/whole_lane_selection.patch` of commit 011f099, where it applies,
takes the best whole lane instead:

| Errors, ms | Whole lanes | Clusters |
|---|---|---|
| CNOT, d = 11, 3,000 shots | 89, 4.9 | 28, 3.7 |
| Color, d = 5, 100 rounds, 4,000 | 556, 4.0 | 431, 2.9 |
| [[72,12,6]], 20,000 | 369, 0.11 | 354, 0.12 |

**Giving up** when the remaining legs cannot remove the violations took [[144,12,12]] from 42 to 12 ms where every
shot fails. Near threshold it went from 32 to 18 ms, with 264 errors instead of 251. A fixed limit on the violations
was rejected: shots that were solved later had up to 16 after one leg, and hopeless ones about 15.

**More solutions for small sectors.** With 5, a code-capacity color code had 92 errors against `bposd`'s 57. With
32 it has 61.

## Without gain

| Change | Result |
|---|---|
| An ensemble for the other basis too | Up to 6 times the time; errors within noise |
| Heralded faults imply the other basis | Worse than one basis (107 errors against 81), because the herald may not have fired. Without: 67. |
| Strengths up to 0.85, with scaling 0.94 | Up to a third faster on topological codes; 13 to 25% more errors on bicycle codes. The paper's range stays. |
| Legs of 60 iterations | More errors than legs of 15 at equal work |

No OSD follows a failure. On Golay, Hamming, concatenated Steane and product codes, where short cycles were
expected to need it, the ensemble had 38 errors in all and `bposd` 67. That conclusion was wrong at low noise:
see [error-floor.md](error-floor.md).

## The libraries

- `relay-bp` 0.2.1 draws its strengths from one generator across shots, so a prediction depended on the slice.
  It gets explicit strengths. A shot's result is then independent of order in 0.2.0 to 0.2.2.
- `ldpc`'s LSD with the combination sweep aborted with heap corruption: it indexes `order` columns of a smaller
  cluster. Only the exhaustive search is offered.
- Tesseract keeps its constructor's beam of 5 with one detector order. That is too narrow for the distance-9 CNOT.
  Its wider presets were not measured.
