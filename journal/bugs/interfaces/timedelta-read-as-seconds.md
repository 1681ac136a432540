# Nanoseconds were read as seconds

**Found by** a tester (a model). A `timedelta64[ns]` of 50 ms became a T2 of 5e7 s. A review of the other conversions found that a
generator of overrides reached only the first configuration.

**Cause.** `tolist()` gives a bare integer for that unit. Pydantic accepts a generator as a tuple, and exhausts it.

**Fix.** Timedeltas of Python, NumPy and pandas become text with a unit, which only time keys accept. Iterators become lists
first.

**Test.** `tests/client/test_sweep.py`: `test_a_timedelta_keeps_its_unit`, `test_a_numpy_time_is_no_plain_number` and
`test_an_iterator_applies_to_every_configuration`.

**Cost.** None.
