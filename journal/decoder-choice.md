# Settings for BP+OSD

## Problem

`auto` falls back to `bposd`, so its settings must be safe on circuits that we have not seen. With the
first settings (parallel min-sum, 30 iterations), a test against a lookup table failed on the Steane
code: for the syndrome 111, BP converges at once to a correction of weight 4, and OSD never runs.

## Options

Errors and CPU time on equal shots, one run each. Order 7 is the combination sweep.

| BP method, scaling, schedule, iterations, OSD order | Steane, 20,000 | [[72,12,6]], code capacity, 10,000 | Color d=5, 2,000 | Surface d=3, 20,000 | Surface d=5, 2,000 |
|---|---|---|---|---|---|
| Min-sum, 0.625, parallel, 30, 7 | 795 | 857 (0.4 s) | 10 (2.8 s) | 297 (2.7 s) | 12 (3.5 s) |
| Min-sum, 0.625, serial, 30, 7 | 344 | 769 (0.4 s) | 6 (11.6 s) | 296 (5.7 s) | 11 (11.2 s) |
| **Min-sum, 0.625, serial, 10, 7** | 344 | 770 (0.4 s) | 6 (7.0 s) | 296 (3.0 s) | 11 (4.9 s) |
| Min-sum, 0.9, serial, 30, 7 | 344 | 798 (0.2 s) | 10 (8.6 s) | 304 (2.0 s) | 11 (4.0 s) |
| Product-sum, parallel, 30, 7 | 795 | 839 (1.0 s) | 9 (4.2 s) | 320 (2.4 s) | 11 (3.9 s) |
| Product-sum, serial, 30, 7 | 344 | 789 (1.2 s) | 8 (82.7 s) | 305 (25.2 s) | 11 (40.9 s) |
| Min-sum, 0.625, serial, 30, 0 | 344 | 773 (0.3 s) | 10 (13.0 s) | 331 (7.6 s) | 16 (10.4 s) |

The chosen row is as accurate as any, at about half the cost of 30 iterations.

## Memory

Small tests hid that the combination sweep is quadratic in the number of faults. For a distance-15
memory (219,688 matrix entries) it took 4.0 GB and 11 s a shot, in every decoder node. The exhaustive
search of order 7 took 46 MB and 0.6 s a shot. Models with more than 8,192 faults therefore use it.
Its accuracy against the sweep was not measured at that size.

# The rule of `auto`

## Problem

`auto` chose matching whenever every hyperedge split into edges. Small codes split by coincidence,
so their default error rates were several times too high.

## Measurements

Uncut circuits, 3,000 shots each. "Single faults" is the summed probability of the single faults that
matching mispredicts, and of those that any decoder must. `tests/decoding/test_matchability.py` keeps
the color code.

| Circuit | Hyperedges left after a channel's own cases | Single faults: matching, best | Errors: matching, BP+OSD |
|---|---|---|---|
| Steane, MPP | 6 | 0.015, 0 | 56, 5 |
| Steane, ancillas | 14 | 0.035, 0.019 | 78, 21 |
| Stim's color code, d = 3 | 13 | 0.013, 0.007 | 27, 7 |
| Hamming x repetition product | 83 | 0.004, 0 | 35, 4 |
| Transversal CX, d = 3 | 18 | 0, 0 | 110, 71 |
| Color d >= 5, [[72,12,6]], transversal CX d >= 5 | 42 to 646 | do not split | |
| Rotated, planar, toric, published seam | 0 | | |

## Options

- **Any hyperedge means BP+OSD.** It would also gain the 1.5x on the transversal CX, but one
  correlated error in a large surface code would then cost 0.6 s a shot. Rejected.
- **Single faults of the distributed circuit.** Shared pairs add hyperedges, so the cuts of one
  surface code would be ranked under different decoders. Rejected.
- **The distributed circuit without its flagged network noise.** Tried. Constant waits carry no flag, and 5 of
  25 circuits still changed decoder with the plan.
- **Single faults of the input circuit.** Chosen. 25 circuits, with and without noise, under three
  styles: no decoder depends on the plan, and every surface code stays on matching. It runs only if the
  distributed model has a hyperedge. The transversal CX at d = 3 remains on matching.

## Y errors of a non-CSS code

On the five-qubit code, `auto` chose matching: 84 errors in 20,000 shots, against 2 with `bposd`. Every
Y error splits into an X and a Z edge, so the model has no hyperedge and the test above never ran. It
would have passed anyway, because it decodes the parts of a fault and not their sum.

`auto` now also decodes the whole faults of a circuit with at most 10,000 operations. It gives up
matching if those fail more often than their parts, by over 1% of all faults. The comparison is with the
parts, because under uneven noise a matcher rightly prefers two likely faults to one rare one. Of 32
circuits, only the two five-qubit ones changed decoder. The test takes 4 to 30 ms. Larger non-CSS
circuits without hyperedges are not tested, to spare the main job a second error model.

## Parallel edges in PyMatching

On a distance-3 Bacon-Shor code over 3 QPUs, `pymatching-correlated` made 2,609 errors in 20,000 shots
and a PyMatching plug-in 2,578, against 138 for `matching`. The first guess was the export, but
PyMatching made 2,508 errors on Stim's own samples of it. The cut leaves faults with equal detectors and
different observables, such as `D6` at 0.0002 and `D6 L0` at 0.035, and PyMatching keeps the observables
of the first that it reads. The model is now sorted by falling probability. Anyone who gives such an
export to sinter still meets this.

## Progress of a slow decoder

A plug-in that takes 20 ms a shot showed 0 shots for as long as it was watched: its batch of 1,000,000
needs hours. Smaller batches for slow decoders would change the shots with the decoder. Hosts now report
the shots that running batches have decoded, and the progress route shows their sum apart from the
committed shots. Meanwhile another user's small sweep took 0.4 to 0.6 s, as on an idle cluster, and no
node was marked as slow.
The default batch size later came to follow the decoder after all: see [decoder-cost.md](decoder-cost.md).

## Ambiguity that only the split creates

On 240 random small circuits, `auto` had over 2.4 times the errors of `bposd` on four with pure Y noise
(78 against 2, 33 against 0). Their Y errors have distinct syndromes, but their X parts do not, and the test
on whole faults excused every failure that the parts shared. It now discounts the ambiguity of the parts
beyond twice that of the whole faults. Without the factor 2, an unrotated distance-2 memory under
depolarizing noise left matching too. Two of the 240 remain, with heralds on a code of distance 2:
correlated matching has 3 and 6 times the errors of `bposd` there.

Wherever this entry says that `auto` falls back to `bposd`, it now uses [`bp-ensemble`](hypergraph-decoding.md).
