# A retired host's ports made `join` fail

**Found by** a tester (a model). After a restore, `join` at the address and port of a former host failed with "Address already in use",
and succeeded 16 s later.

**Cause.** A retired host [waits for a restored host's call](revocations-lost-in-a-crash.md). If none knows it, it keeps its ports for 13 s.

**Fix.** If the join file is a restored cluster's, `join` retries a port that is in use for 30 s.

**Rejected.** With the former wait of 3 s, a busy restored host can miss the revocations, which revives a token.

**Test.** `tests/deployment/test_later_hosts.py`: `test_join_waits_for_the_ports_of_a_retired_host`.

**Cost.** If another program holds the port, `join` to a restored cluster reports that after 30 s.
