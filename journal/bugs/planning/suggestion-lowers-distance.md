# A suggestion could lower a distance

**Found.** By the benchmark of timelike distances: with `alternate_rounds`, a cut lowered a lattice surgery's from 7 to
5.

**Cause.** Suggestions compared only predicted rates at the given noise.

**Fix.** A setting is not suggested if fewer graphlike faults flip any observable of the cut circuit.

**Test.** `test_alternation_is_not_suggested_where_it_lowers_a_distance`, against Stim's shortest error.

**Cost.** Two distance searches for each suggestion.
