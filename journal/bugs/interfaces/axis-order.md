# Nested keys and `case = "cases.json"` always varied slowest

**Found by** a tester (a model). `--index 1` selected another configuration than the manual says.

**Cause.** Only arrays at the first two levels got a position.

**Fix.** The search descends through all tables, and marks the file name too.

**Cost.** Such a file gives its configurations in another order than in 0.5.0.

**Test.** `test_last_entry_of_the_file_varies_fastest`

**A second tester** (a model) showed that `sweep.case = "cases.json"` still varied slowest, and that the new pattern rejected `name = "worst case = "`. Both are fixed.
