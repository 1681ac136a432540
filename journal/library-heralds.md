# Heralds for the libraries' decoders

## Problem

With every pair of one link erased, `bplsd` and `relay-bp` made two to three times the errors of `matching`, which ignores heralds. With failing QPUs,
`tesseract` took 11 to 150 times the CPU time that `plan` showed. The libraries got heralds as ordinary detectors, and that was taken for the cause.

## Options

Errors of a distance-3 memory on three QPUs, with every pair of one link erased. The shots are equal within a column.

| Heralds as | 2,000 shots: `bplsd`, `relay-bp`, `tesseract` | 8,000 shots |
|---|---|---|
| Ignored, by `matching` | 21 | 55 |
| Detectors | 43, 57, 24 | |
| Each shot's priors | 43, 57, 23 | |
| Priors, on a basis of the erased columns only | 29, 18, 29 | 78, 49, 83 |
| **Gaussian elimination of the erased columns** | | 58, 53, 51 |

**The diagnosis was wrong.** Priors changed no error of the two decoders that propagate beliefs. The cause is the cycles without weight: X, Y and Z of each
erased qubit, and loops of erased edges. A basis has none, but its long paths cost too much, and exceed Tesseract's beam. Elimination is exact, and also adds up the priors of
columns that become equal. `experiments/shot_priors.py` has both options with priors.

A herald stays a detector unless it is an erasure. A first, wider rule [mispredicted single faults](bugs/decoders/heralds-eliminated-as-erasures.md). With it, on 60 random small circuits with heralded channels,
the error counts of all four libraries were those of before, within sampling error or lower.

## Cost

No library lets a shot change the matrix, so each set of fired heralds builds a decoder. CPU milliseconds a shot at distance 5 on six QPUs, one run each on a busy Xeon:

| Effect | `bplsd` before, after | `tesseract` before, after |
|---|---|---|
| Erasure 0.05 | 5.3, 3.7 | 1.4, 8.2 |
| A deadline of 60 ms | 4.9, 3.7 | 0.9, 8.3 |
| 0.1 failures a second | 17, 2.1 | 14, 1.7 |

So `tesseract` is 6 to 9 times slower with a few heralds in every shot. I accepted that, because its time no longer grows steeply with their number.
A rule by the number of heralds would keep both forms alive.

`plan` times independent heralds, so it now overstates the time under failures, by 1.8 and 3.9 times: real ones come together, in fewer shots.
