# With `decoder = "none"` and postselection, an estimate missed the shorter logical error

**Found by** a tester (a model). Blocks of 7 and 3 qubits gave a `completed` estimate of 1.3e-14 for an exact 1.01e-12.

**Cause.** Planted paths used only the decoder's nodes, and `none` has none. That left splitting, which raised noise misleads.

**Fix.** Without nodes, the path graph has the postselected detectors. The estimator's version is now 3.

**Test.** `tests/estimation/test_runs.py`: `test_postselection_without_a_decoder_finds_the_short_path`.

**Cost.** These runs now plant paths, as those of other decoders do.
