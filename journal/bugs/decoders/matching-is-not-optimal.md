# Matchers make errors that other decoders avoid

**Found** in [the rate check](../../rate-check.md) and [the error floor](../../error-floor.md). In all three cases the count is right for the
decoder that the result names.

## Ties

A distance-5 unrotated code with equal probabilities on its data qubits has 4,280 errors in 300,000 shots, against PyMatching's 4,098.
By exhaustive search, every exact matcher fails 1,547 of these shots, and 5,686 have equally light matchings in both classes. A fair coin
would give 4,390. PyMatching itself gave 4,046 to 4,156 under 20 numberings of the detectors. So minimum-weight matching defines no
single count to agree with.

Unrounded weights changed the errors of ten cuts of distances 3 and 5 by under 2%, and cannot separate equal probabilities.

A second trial broke ties by a rule, in the weights' low bits. Errors in 300,000 shots, of which a range is over four numberings of the detectors:

| Circuit | `matching` | Fewest boundary edges | `pymatching` |
|---|---|---|---|
| Unrotated, distance 3, data noise | 9,859 | 8,426 | 9,876 |
| Unrotated, distance 5, data noise | 4,280 | 3,952 | 4,098 |
| Cut Z memory, distance 3, `state` | 4,227 to 4,242 | 4,339 to 4,354 | 4,280 |
| Cut X memory, distance 5, `gate` | 3,767 to 3,809 | 3,761 to 3,783 | 3,757 |
| Cut Z memory, distance 5, `state` | 387 to 391 | 385 to 394 | 403 |

The rule helps uncut codes, but leaves the cuts' spread, makes one cut worse and moves a rate 15% away from PyMatching's. Preferring more or
fewer edges changed nothing on the first two. With circuit noise of 0.001, the two matchers agreed within 0.5% on four cuts. No rule was kept.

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

A second trial asked whether failed pairs of faults could select the decoder, and whether correlated matching could replace `matching` everywhere.
Each cell has the errors on equal shots, then the failures among 50,000 uniformly drawn pairs of faults:

| Circuit | `matching` | `pymatching-correlated` | `bp-ensemble` |
|---|---|---|---|
| Lattice surgery, distance 3 | 364, 1,190 | 264, 831 | 268, 673 |
| Lattice surgery, distance 5 | 82, 0 | 66, 1 | 43, 0 |
| Honeycomb code, distance 3 | 226, 766 | 171, 325 | 155, 287 |
| Honeycomb code, distance 4 | 25, 10 | 13, 4 | 9, 1 |
| Rotated memory, distance 3 | 200, 7,819 | 152, 5,734 | 147, 5,625 |
| Rotated memory, distance 5 | 108, 0 | 84, 46 | 65, 0 |

A test of pairs would switch decoders between distances 3 and 5 of every family, and lower that step's suppression factor by 1.4 times. Correlated matching closes
only half of the gap at distance 5, and took 19 ms a shot at distance 31 against 0.25 ms. `auto` keeps its rule.

## Single faults under `pymatching-correlated`

The cause is Stim's decomposition, which qpunet followed. A two-qubit channel splits the case `D5 D8` into the boundary edges `D5 ^ D8`,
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

**Fix.** The parts are joined if a logical error between boundaries has at most three edges. No single fault failed at distances 4 and 5, so those
keep Stim's decomposition and sinter's counts, on which the exact rate check rests. Uncut memories and surgeries now have no mispredicted single fault, where they had up to 44.
Cuts with noisy pairs still have up to 14, as they do with plain matching. Their errors changed by -16 to +3%.

**Test.** `tests/decoding/test_correlations.py`: `test_correlated_matching_corrects_every_single_fault`.

**Cost.** At distance 3, the rate is no longer that of sinter's decoder of the same name: a surgery at noise 0.0002 has 7 errors instead of 63.

**Still open.** Expected to fail: `test_ties_do_not_change_the_error_count` and `test_auto_has_about_the_errors_of_the_ensemble`.
