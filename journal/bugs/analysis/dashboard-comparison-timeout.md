# The dashboard timed out on a large sweep's comparison

**Found by** a tester (a model). 10,000 configurations took 15 to 21 s under load, and the page said that the host does not answer.

**Cause.** The request had the general timeout of 20 s.

**Fix.** It has 120 s.

**Test.** `tests/server/test_dashboard_states.py`: `test_a_comparison_that_takes_a_minute_is_shown`.

**Cost.** A lost request for the comparison is repeated later.
