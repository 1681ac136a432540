# One large sweep stopped a cluster with slow links

**Found by** a tester (a model). On links of 25 Mbit/s, one sweep of 4,000 configurations with given partitions got 503, and nothing committed for a minute or more.

**Cause.** A record travels as one frame, so its leader lost the majority while it was in transit. Every candidate then had to copy it within a fixed 5 s.
Any other call that timed out meanwhile closed the connection, although bytes were arriving.

**Fix.** Each timeout of a page doubles the next one, up to 320 s. A connection is closed only after 2 s without any byte. In one run of the tester's
script, the next change was acknowledged 11 s after the 503.

**Tests.** `tests/replication/test_slow_links.py`.

**Cost.** After several timeouts, a copy from a host that has stopped can wait longer. Such a record still cost an election, and its first submission a 503, until [entries were split](../../ledger-by-leases.md#small-records).
