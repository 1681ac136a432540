# A downloaded sweep had other fits, or was too large to submit

**Found by** a tester (a model). Two fits became three. With `uncut_reference`, a download of 192 kB became 72 MB.

**Cause.** The export took `series = []` for null, and so dropped `rounds`. The appended references prevented the factoring into axes.

**Fix.** It tests for null, and writes `uncut_reference = true` if the last rows are exactly what that appends.

**Cost.** None.

**Test.** `tests/spec/test_sweep_export.py`
