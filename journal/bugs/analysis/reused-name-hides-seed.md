# A reused host name hid the other host with that name

**Found by** a tester (a model). A successor with a removed host's name never noticed a restore at the removed host's address, so both
clusters served. A new host with the last member's name was never refused, and could not leave.

**Cause.** Seeds were identified by name. A host ignored every seed with its own name, and a new seed replaced the former one.

**Fix.** A seed is identified by name, address and port. A host ignores only those at its own address and port. A join request
always uses the network, also to a seed with the caller's name.

**Test.** `tests/deployment/test_later_hosts.py`:
`test_later_host_finds_a_restore_at_the_former_address_of_its_own_name`, and `tests/deployment/test_revoked_access.py`:
`test_host_with_the_last_members_name_is_refused_and_can_leave`.

**Cost.** `join.json` keeps one entry for each address of a name.
