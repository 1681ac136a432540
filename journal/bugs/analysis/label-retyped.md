# The label `inf` became a float in data frames

**Found by** a tester (a model). A comparison with the text found no row.

**Cause.** Every parameter equal to `inf` was converted.

**Fix.** Names are not.

**Cost.** None.

**Test.** `test_label_that_reads_as_a_number_stays_a_text`
