# Late pairs raised a route's fidelity

**Found by** a tester (a model), who compared `mean_pair_fidelity` and the export with the errors of the shots without a herald.
One remote gate with a deadline of 15 ms:

| Route | Figure | Reported | True |
|---|---|---|---|
| One purification round at fidelity 0.8 | `mean_pair_fidelity` | 0.967 | 0.838 |
| The same | The export's flips without a herald | 0.0047 | 0.022 |
| Two hops, memory T1 = T2 = 50 ms | The export's flips without a herald | 0.036 | 0.106 |

**Cause.** A late swapped or purified pair has no errors of storage or purification, because it is erased anyway. It entered the means with those zeros.
The pilot's mean is also the export's channel and the decoder's weight, so both took the other pairs for too good. Sampled bits were right.

**Fix.** Such a pair counts in no figure of fidelity or age, and the pilot averages over the other shots. That includes `attempt_dephasing`.

**Also.** `min_pair_fidelity` was refused for a `deadline` or `erasure_probability` that overrides had replaced on every link.

**Test.** `tests/physics/test_erasures.py`: `test_late_pairs_of_a_route_do_not_raise_its_fidelity` and the next two.
