# `solve` claimed a whole side of its answer

**Found by** a tester (a model). It said that T2 of 45 s and higher suffices, but 160 s and 207 s missed the target by 40%. It said the same of 5 communication qubits, and 8 and 9 missed.

**Cause.** The side was given whenever no measured value beyond the answer missed. The planner can choose another cut at any value, and one basis's rate then jumps by up to 5 times.

**Fix.** The side is the direction of the crossing. Unless one of `sufficient_ranges` reaches from the answer to the range's end, `reason` says that unmeasured values can miss. No finite search can show more for a real-valued key. Measuring every further integer was rejected, since the larger distances cost far more than the whole search.

**Cost.** None.

**Test.** `test_side_is_qualified_unless_all_of_it_is_shown_to_suffice`
