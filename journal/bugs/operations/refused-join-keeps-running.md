# A refused host kept running, and could not leave

**Found by** a tester (a model). After `cluster join` had failed with an outdated `join.json`, the agent went on asking to join.
`cluster leave` failed there, so the directory kept the authority's key and accepted no other address or port.

**Cause.** A start leaves unready hosts running, since most wait for other hosts. `leave` sent its request through the directory's
own host, which knew no leader.

**Fix.** The command stops a host that is refused for its join file. If a host has stored no membership, whatever the cause, `leave`
asks its seeds for the current members. If it is not among them, `leave` stops it, asks again and deletes it. Without a seed's
confirmation, nothing is deleted.

**Test.** `tests/deployment/test_revoked_access.py`: `test_refused_host_stops_and_can_leave`.

**Cost.** A host that was refused because the source of its join file was down no longer joins by itself when that host returns,
except under `up --foreground`.
