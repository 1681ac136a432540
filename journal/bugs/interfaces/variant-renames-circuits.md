# `vary_key` renamed circuit objects

**Found by** a tester (a model). `circuit-1` became `circuit-0`.

**Cause.** Each variant numbered the objects anew.

**Fix.** `SweepExpansion` keeps the names, and the objects, so that no other object gets their ID.

**Cost.** None.

**Test.** `test_variant_keeps_the_names_of_circuit_objects`
