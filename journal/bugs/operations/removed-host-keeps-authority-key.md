# A removed host's `join.json` holds the authority's key (open)

**Found by** a model's review of the documented limits. `cluster join` refuses the file, but other software can sign a new
certificate with its key, and hosts accept that.

**Cause.** A joining host signs its own certificate. Hosts accept every certificate of the authority that is not revoked.

**Option: accept only the registered certificates of current members.** Judged from the code, and not built. It is neither safe nor
sufficient:

- A host with an empty or old ledger lacks the newer members' certificates, and would refuse the leader that repairs it.
- A host registers its certificate only after it is admitted, through the connections that the check would refuse. That affects a new
  host, one whose `identity/` was reissued, and every host of a `run` directory, which gets new certificates at each start.
- A member that lost its directory returns under its name without the join secret. The key's holder could claim that name.
- etcd is given the authority and a list of revoked certificates, and no list of accepted ones.
- Client files trust the authority, so the key's holder could still pose as a host and collect tokens.

**Option: keep the key in another file, or only on the first host.** Not built either. The first would pass the test and leave the key
on the removed host. With the second, `join` needs a signing request to that host, and neither the repair of a lost `identity/` nor
`restore --keep-authority` would work from any host's `join.json`, as documented.

**What a fix needs.** Either no host has the key, and an operator signs each new or reissued certificate. Or each removal replaces the
authority: hosts, etcd and nodes trust both until every member has a new certificate, a member that was down gets one afterwards, and
client and worker files are reissued. Existing clusters need that replacement once in either design, because their key is already on
every host. Both change the join protocol and the recovery of lost files, and a mistake in them disconnects a healthy cluster. There
was no time to test such a change under faults.

**Until then,** a restore without `--keep-authority` replaces the key.

**Test.** `tests/deployment/test_revoked_access.py`: `test_the_join_file_that_a_removed_host_keeps_holds_no_signing_key`, which is
expected to fail.
