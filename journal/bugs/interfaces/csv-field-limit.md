# sinter could not read `results.csv`

**Found by** a tester (a model), with a fidelity for each link of 56 QPUs.

**Cause.** `json_metadata` exceeded the 128 KiB that Python's `csv` reads in one field. Thousands of observables did the same to `custom_counts`.

**Fix.** Beyond that limit, the longest parameters become digests, and counts by observable are left out. `results.json` keeps both.

**Test.** `tests/analysis/test_conversions.py`: `test_sinter_reads_the_csv_of_long_parameters_and_many_observables`.
