# A NumPy index raised `TypeError`

**Found by** a tester (a model). `sweep.plan(index=np.argmin(...))` failed in JSON encoding.

**Cause.** The index went into the results with its NumPy type.

**Fix.** Indices, precisions and targets become built-in numbers, and an index that is no integer raises `InvalidInputError`.

**Test.** `tests/client/test_sweep.py`: `test_an_index_may_be_a_numpy_integer` and
`test_vary_key_refuses_a_missing_configuration`.

**Cost.** None.
