# `[[sweep.network]]` varied slowest wherever it stood

**Found by** a tester (a model). An index named another configuration than in 0.3.0.

**Cause.** Every array of tables got the offset of `[[sweep.case]]`, or 0.

**Fix.** Each header is marked with its own offset.

**Test.** `tests/spec/test_expansion.py`: `test_entries_vary_in_the_order_of_the_text`.

**Cost.** None.
