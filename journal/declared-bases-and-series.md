# Declared bases and series

## Problem

Release 0.4 chose groups by looking at all rows together. At distances 3, 5 and 7, the cases (noise, T2) = (0.001, 10), (0.002, 5) and
(0.004, 2.5) gave one fit of 9 points. Adding (0.003, 10) gave two fits of 6, because the ratio was tried only on rows without a curve.
The basis was a vote between the letters of a file name, the other rows' names and the circuits' logical operators. Six entries of this
journal (`bug-bases-*`) each patch one case of it.

## Basis

`circuit.basis` is stored. A generator or a letter beside `basis`, `memory` or `mem` sets it, and nothing else does.
The 250 lines that derived logical operators are deleted. The cost is that new sweeps of `d5_X.stim` and `d5_Z.stim` need `basis`, which a note says.
Accepting any lone letter was rejected: `x_checks_first` and `z_checks_first` are one basis.

Two checks stay, and each can only refuse a pair: equal `noiseless_digest`, and the operators stored in results of 0.4.
Such results lose their pair if the letter follows `noise` or `bias`, as in `low_noise_x`, or if the name has both letters and declares neither.

The basis is no part of a result's identity, since files count by content. A pool keeps it.

## Series

| Option | Outcome |
|---|---|
| One identity for each row: the sizes as the file writes them | Sweeps of one distance each, with their own QPU counts, no longer merge into a fit. |
| One identity: all sizes free, and ambiguity is an error | Old results cannot tell a `case` from an axis, so an old grid of distance and QPU count has no fit. One stray row removes a distance. |
| A whole `case` list is one path | The added case enters the 9-point fit, and moves its threshold. |
| Several identities for each row, the declared one first (chosen) | A declared series is a fit whatever else is merged. The example keeps its 9 points, and gains a fit at T2 = 10. |

The first three were rejected on these examples, without being built. No rule compares the coverage of alternatives any more, which is what regrouped rows.
A first test assumed that a stray row is always left out. It is not: (7, 2 QPUs) forms a valid further series with (3, 2 QPUs).

On 5 stored results of release 0.1 and 40 random ones of 0.4, every fit and every X plus Z equals that of 0.4. Five of them first gained diagonal
curves in charts, from a point without neighbours in an incomplete grid. So an undeclared noise scale that shares a point with a curve needs three values.

A run can belong to two sweeps' series. The union of their keys would be neither, so a pool keeps a list.

What still depends on the other rows:

- The default `x_key`, the quantity with the longest curve. A fixed preference would fit 2 noise values instead of 8 fidelities.
- A second size at one distance of the *same* series, which takes that distance out with a message.
- A noise scale is hidden once each of its points is on an ordinary curve. Otherwise every grid would show its diagonals.

## Saturated points

A rate per shot of 0.495, 0.5 or 0.505 is 0.24, 0.5 or 0.76 per round, and entered slopes with a narrow interval. It is now a lower bound only.
Dropping such points altogether lost the threshold of an uncut surface code at noise 0.005 and 0.05: distances 7, 9 and 11 are saturated at 0.05, with
0.498, 0.499 and 0.497, and only distance 5 is not, with 0.484. Their bounds still show that the order has reversed, so the threshold is that bracket.

## Noise within a rounding error

0.009 and 0.009000000000000001 gave two texts of one file, so two results. The strength is now rounded to 12 digits before it is applied.
Joining the digests afterwards would also repair old results, but cannot tell a rounding error from an edit of the file.
