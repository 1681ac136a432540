# A pandas series was read by position

**Found by** a tester (a model). A partition indexed by qubit gave another cut, with 5 remote gates instead of 40.

**Cause.** `tolist()` dropped the index.

**Fix.** Where positions have a meaning, a named index is applied. A permuted index without a name is refused:
`table.sort_values("qubit")["qpu"]` is right by position and `pd.Series(dictionary)` by label, and the two look alike.

**Test.** `tests/client/test_sweep.py`: `test_a_series_by_qubit_or_qpu_is_read_by_its_index` and
`test_a_series_with_an_ambiguous_index_is_refused`.

**Cost.** A sorted or filtered column needs `tolist()`.
