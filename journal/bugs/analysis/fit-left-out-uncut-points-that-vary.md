# A fit left out uncut points whose noise varied

**Found by** a tester (a model). With noise proportional to 1 - F and small codes on one QPU, `fit` along `link.fidelity` refused, because the key had no effect.

**Cause.** [The earlier fix](link-threshold-without-links.md) took every curve without pairs for flat.

**Fix.** Such points stay if a value of the circuit or the QPUs changes along the curve.

**Cost.** None.

**Test.** `test_distance_without_pairs_stays_if_its_noise_follows_the_link_key`
