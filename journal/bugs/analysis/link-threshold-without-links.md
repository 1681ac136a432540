# A link's threshold came from codes without links

**Found by** a tester (a model). With `qpu_count = "auto"`, distances 3 and 5 fit one QPU. Their flat curves crossed that of distance 7, which gave a threshold of 0.95.

**Cause.** Only appended references counted as uncut.

**Fix.** Along a key of the links, a fit with cut points leaves out those without pairs, and lists them.

**Cost.** Such a sweep needs two cut distances for a fit.

**Test.** `test_distance_without_pairs_enters_no_curve_along_a_link_key`, `test_one_cut_distance_gives_no_link_threshold`
