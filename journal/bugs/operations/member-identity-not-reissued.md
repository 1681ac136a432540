# No command repaired a member's lost `identity/` or `machine.json`

**Found by** a tester (a model). `up`, `init` and `join` all failed on `host.json`, although `join.json` and the ledger were
intact.

**Cause.** Only a cluster of one machine issued certificates at a start.

**Fix.** A member reissues its identity from its settings and `join.json`, and rebuilds its settings from its identity.

**Test.** `tests/deployment/test_data_directory.py`: `test_member_gets_a_lost_identity_back_but_no_empty_ledger`, and
`tests/deployment/test_data_directory.py`: `test_member_without_its_settings_adds_no_hosts`.

**Cost.** None.
