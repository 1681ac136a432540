# Matchers make errors that other decoders avoid

**Found** in [the rate check](rate-check.md) and [the error floor](error-floor.md). In all three cases the count is right for the
decoder that the result names.

## Ties

A distance-5 unrotated code with equal probabilities on its data qubits has 4,280 errors in 300,000 shots, against PyMatching's 4,098.
By exhaustive search, every exact matcher fails 1,547 of these shots, and 5,686 have equally light matchings in both classes. A fair coin
would give 4,390. PyMatching itself gave 4,046 to 4,156 under 20 numberings of the detectors. So minimum-weight matching defines no
single count to agree with.

Unrounded weights changed the errors of ten cuts of distances 3 and 5 by under 2%, and cannot separate equal probabilities.

## The choice of `auto`

Errors in 30,000 shots:

| Circuit | Distances | Noise | `matching` | `bp-ensemble` |
|---|---|---|---|---|
| Lattice surgery | 3, 5 | 0.002 | 294, 80 | 225, 49 |
| Honeycomb code | 3, 4 | 0.002 | 71, 17 | 45, 5 |
| Rotated memory | 3, 5, 7 | 0.002, 0.003, 0.004 | 47, 58, 73 | 42, 36, 30 |
| Toric code | 5 | 0.004 | 105 | 51 |

Plain memories have the same gap, because matching ignores the correlations of Y errors everywhere. No test of the error model therefore
singles out the first two. `bp-ensemble` takes 13 to 330 times as long and refuses large models, so switching would mix two decoders in
one threshold plot.

## Single faults under `pymatching-correlated`

The cause is Stim's decomposition, which qpunet follows. A two-qubit channel splits the case `D5 D8` into the boundary edges `D5 ^ D8`,
although the graph has the edge `D5 D8`. The first matching of the fault `D5 ^ D8 ^ D1 D6` is right, but makes the boundary edges so
cheap that the second takes four of them.

A trial joined such parts wherever their sum is an edge. Each cell has Stim's decomposition, then the joined one:

| Circuit, 3 rounds | Noise | Mispredicted single faults | Errors |
|---|---|---|---|
| Rotated X memory, distance 3 | 0.0002 | 4, 0 | 155, 36 |
| Rotated Z memory, distance 3 | 0.002 | 6, 0 | 502, 321 |
| Rotated Z memory, distance 5 | 0.004 | 0, 0 | 110, 85 |
| Unrotated memory, distance 3 | 0.002 | 0, 0 | 240, 204 |
| Lattice surgery, distance 3 | 0.002 | 44, 0 | 787, 443 |

That is a better decoder, but it was not kept. A rate published under this name would be up to 4 times below the one that sinter gives
under the same name, and the exact rate check rests on their equality. It needs a decoder name of its own.

**Still open.** Expected to fail: `test_ties_do_not_change_the_error_count`, `test_auto_has_about_the_errors_of_the_ensemble` and
`test_correlated_matching_corrects_every_single_fault`.
