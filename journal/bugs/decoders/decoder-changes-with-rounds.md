# The decoder `auto` changed with the number of rounds

**Found by** the [choice of decoders](../../decoder-choice.md), and shown by a tester (a model).

**Cause.** Whole faults were tested only in circuits of up to 10,000 operations, so a longer non-CSS circuit got matching untested.

**Fix.** They are tested at every size, unless the graph's distance proves that no single fault can fail.

**Test.** `tests/decoding/test_matchability.py`.
