# `solve` claimed values that it had not measured

**Found by** a tester (a model). It gave a value although nothing met the target, shaded the integers between two measured ends, and hid misses beyond its answer if the low end was refused.

**Cause.** An end of the range stood in for a missing side of the interval, the page filled from the first hit to the last, and the first reason excluded the others.

**Fix.** A value needs a measured miss and a measured hit. The document (version 2) has `sufficient_side` and `sufficient_ranges`, which join only neighbours with one plan, or consecutive integers. The page draws those. Two tests that asserted a value without one of the sides now assert its absence.

**Cost.** A range with an end too near the target to tell has only a `sufficient_value`.

**Test.** `tests/client/test_solving.py`, and `test_values_inside_the_sufficient_ranges_meet_the_target` on a cluster

**A second tester** (a model) found two values of T2 with one plan, and a worse plan between them. Ranges now join only where a plan file or a single QPU fixes the plan. It also showed `higher` as the side although all higher values missed: the side is then null.
