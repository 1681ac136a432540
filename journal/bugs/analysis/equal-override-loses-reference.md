# An equal override of all QPUs had no uncut reference

**Found by** a tester (a model). `t2` was overridden for QPU 0 of one row and for QPUs 0 and 1 of the cut.

**Cause.** The lists were compared with their QPU indices.

**Fix.** If all QPUs of a cut have the same values, a one-QPU row with those values matches, whether `[qpu]` or an override gives
them.

**Test.** `test_reference_matches_an_equal_override_of_all_qpus` and `test_reference_has_the_values_that_all_qpus_of_a_cut_share`.

**Cost.** None.
