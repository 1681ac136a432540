# `solve` answered for each basis alone

**Found by** a tester (a model). With both bases and either two seeds or labelled values of the varied key, fidelity 0.9 sufficed. X plus Z needs 0.98.

**Cause.** Configurations that differed only in label or seed stayed apart, so each basis had two partners and no pair.

**Fix.** Problems are grouped by the settings that can change a rate, as in rankings. Differing labels are dropped.

**Cost.** Further seeds of a file are not sampled.

**Test.** `test_labels_and_seeds_do_not_separate_the_bases`
