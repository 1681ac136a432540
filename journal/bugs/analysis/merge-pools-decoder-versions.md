# `merge` pooled two versions of a decoder

**Found by** a tester (a model). Rates of 9.3e-4 and 1.9e-4, from before and after a plug-in's upgrade, became 5.6e-4.

**Cause.** The plan's decoder version never reached the result.

**Fix.** Results have `decoder_version`, which is part of their identity. Where one decoder has several, the analysis names each as
another decoder, so rankings and fits keep them apart. The detail view now also shows the estimate of the result's own plan, as the
table does.

**Test.** `test_versions_of_a_decoder_do_not_pool` and `test_versions_of_a_decoder_are_fitted_apart`.

A second tester found the version missing from a data frame's rows of X plus Z: `test_row_of_both_bases_has_their_decoder_version`.
