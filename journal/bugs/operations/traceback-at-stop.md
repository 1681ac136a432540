# An agent that stopped under load logged a traceback

**Found by** the [audit](../../audit.md), in 8 of 42 restarts.

**Cause.** A stop declined the open requests once, and then still admitted new ones for 0.5 s, which the end of the event loop
cancelled. A pipelined reply also wrote to its closed connection.

**Fix.** A stopping agent answers every new request with 503, and a write to a closed connection is dropped.

**Test.** `tests/server/test_open_requests.py`: `test_requests_that_arrive_during_a_stop_leave_no_traceback`. Without the fix it
showed the second cause; the first is from reading the code.
