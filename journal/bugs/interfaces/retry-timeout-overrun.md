# The client did not keep `retry_timeout`

**Found by** a tester (a model). With three paused hosts, `retry_timeout=20` gave up after 66 s. With hosts that had never
answered, any value was cut to 5 s.

**Cause.** The deadline was checked only after a whole pass over the hosts, and did not bound `Retry-After`. The short timeout of
a first contact also applied to an explicit value.

**Fix.** Every retry and delay is bounded by the remaining time. The first pass still asks each host, or a short timeout would
hide a healthy one. The 5 s apply only to the default.

**Test.** `tests/client/test_connection.py`.

**Cost.** None.
