# Heralds, redundant detectors and the model of correlated matching

## Problem

Three inputs gave misleading results by default (200,000 shots, ideal network):

| Input | Before | Now | Stim and PyMatching |
|---|---|---|---|
| Repetition code with `HERALDED_ERASE(0.3)` | 0.030 | 0.0032 | 0.0030 |
| Distance-3 surface code with repeated detectors | 0.0155, under `bposd` | 0.0054, the same count as without them | 0.0052 |
| Distance-5 surface code, Y noise, `pymatching-correlated` | Refused | 0.0198 | 0.0207 |

## Heralds

A herald is a component of its own in the matching graph, so it was pruned. The built-in matcher has
precomputed distance tables and cannot take a shot's own weights. Correlated matching can: the herald's
boundary edge implies probability 1/2 for the erased edges. `auto` uses it. `bp-ensemble` was also tried:
145 errors against 262 on a lattice surgery at 15% erasure, and 285 against 306 on a published seam. It
was not made the default there, because surface codes are compared with PyMatching's rates.
It later became the default: see [error-floor.md](error-floor.md).

People also spell an erasure as a chain of correlated errors that flips a flag qubit.

| Step | Errors in 3,000 shots of a distance-3 code; Stim's spelling gives 21, plain matching 281 |
|---|---|
| Split the flag off each fault | 38: a Y error between two boundaries stays one edge |
| Treat one flag's faults as the cases of one site | Within the test's 1.2 times 21 |

Wrong guess: any result of a qubit without two-qubit gates is a flag. A circuit that spells an error model
with one qubit a detector then consists of heralds. A flag must never flip together with another herald.

## Redundant detectors

A sum of detectors turns their edges into hyperedges. Sparse elimination finds each linear dependency, and
drops the member that adds most to hyperedges. It runs only if the model has a hyperedge. With every detector
of the reference circuit doubled, the model takes 1.9 s instead of 0.4 s.

Tested on 7 matchable circuits, with copies and sums of 2 or 3 detectors, for one, 30% or all of them, declared first
or last:

| Dependencies and weights from | Variants of 168 that kept the decoder |
|---|---|
| The parts of faults | 88. The sum of an X and a Z detector keeps Y errors from splitting, and the original then looks heavier. |
| The X and Z generators of each site | 154 |
| The same, with heralds removed after the sums, and ties broken by size | 168 |

Error counts are equal, or differ by ties where a copy replaces its original.

A bicycle code's own checks are dependent too. Dropping those cost `bp-ensemble` 2 to 3 times the time, and up to
10% more errors, so hypergraph decoders keep a detector of ordinary size that sums more than 8 others.

## Correlated matching

Stim splits `PAULI_CHANNEL_1(0, p, 0)` into X and Z parts, but not the `Y_ERROR(p)` that the export writes for it.
Changing the export's spelling would have fixed this input and left redundant detectors and flags, so the model
is now built natively. It takes 7.9 s for the uncut reference circuit, and also accepts p > 1/2.

Of 288 random circuits that Stim decomposes, the strict split refused a cut of 13. For those, a fault that does
not split becomes new edges. That is allowed only if Stim decomposes the input: on a color code it would give
plausible, wrong rates.
