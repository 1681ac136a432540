# Values that differ by a rounding error crashed or split a fit

**Found by** a tester (a model). One sweep used `numpy.linspace`, which holds 0.009000000000000001, and another a typed 0.009. `run`, `fit` and `merge`
ended in a traceback. With `numpy.arange` of fidelities, suppression factors omitted a distance, 0.83 instead of 3.9, and seeds did not pool.

**Cause.** The analysis compared floats exactly. Two adjacent floats can have one logarithm, which the interpolation refuses.

**Fix.** Before pooling, values of one key within a relative 1e-12 become the one with the fewest digits. For a fidelity that applies to 1 - F,
with a floor of 2e-15. Rounding every value to 12 digits was rejected: it changes reported values such as 1/3, and splits a pair at a rounding boundary.

**Test.** `test_values_that_differ_by_a_rounding_error_are_one_point` and `test_only_rounding_errors_are_merged`.

**Cost.** Of two such runs with one seed, only the longer counts. One file with both values as `circuit.noise` has two digests, so `fit` lists that point as left out.
