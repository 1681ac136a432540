# A threshold of a time had no unit

**Found by** a tester (a model). The table of `fit` had values in ms, and the threshold below it was in seconds.

**Cause.** Thresholds were formatted as plain numbers.

**Fix.** The text adds `s` to each, and a page adds it to the key.

**Test.** `test_threshold_of_a_time_has_its_unit` and `test_fits_name_the_unit_of_a_time`.

**Cost.** None.
