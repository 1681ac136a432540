# Small errors of purified and swapped pairs were rounding noise

**Found.** By a tester, a model. Three rounds at fidelity 0.999 gave 1.5e-8 for 7.9e-13. At 0.9995 the infidelity was
negative, and the host failed the configuration.

**Cause.** Pairs were tracked as float32 eigenvalues near 1, whose differences gave the probabilities.
`min_pair_fidelity` was compared near 1 too. The waiting channel's Z probability cancelled at T2 = 2 T1, and a floor of
1e-12 replaced smaller means.

**Fix.** Pairs are tracked as their X, Z and Y probabilities, which purification, swapping and ageing update by sums of
products. The waiting channel has such a form too. The floor replaces only a mean of 0.

**Test.** `test_tiny_errors_of_repeated_pairs_keep_their_relative_precision` and
`test_pure_amplitude_damping_has_second_order_phase_errors`.

**Cost.** Link CPU time with one round at distance 15, best of three in each of three alternations on a loaded machine:
23, 24 and 18 us a shot before, and 36, 22 and 24 after.
