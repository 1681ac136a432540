# Hosts that joined after the backup kept serving after a restore

**Found by** a tester (a model). Two hosts joined after the backup and the saved `join.json`. After `restore --keep-authority` on the
first machine they formed a majority, and acknowledged sweeps that the restored cluster lacked.

**Cause.** Only restored hosts started a retirement, and they called only the hosts in the backup and in the join file.

**Fix.** The retirement now spreads in three ways:

- A host whose call to a member fails the certificate check connects to that address's client port. A valid chain through another
  authority proves a restore, because nothing else signs an authority. The leader also probes the addresses of removed hosts.
- A restored host asks each former host for its members, stores them in `join.json` and calls them too.
- A retired host closes its client port at once, passes the retirement on to its members, and stops 3 s later. Without that delay,
  a host that retires itself would be gone before a restored host had fetched its revocations.

**Rejected.** The restored host could accept former hosts' certificates on its RPC port, and retire whoever calls. One mistake in
limiting such a connection to that method would let a former leader write to the restored ledger. The client port needs no new trust.

**Test.** `tests/deployment/test_later_hosts.py`, and `tests/deployment/test_outdated_restore_inputs.py`:
`test_restore_retires_a_host_that_joined_after_the_backup`.

**Cost.** The leader tries one connection to each removed host every 2 s. A retired host holds its other ports for 3 s more.
Revocations that only a self-retired host knows of are not repeated.
