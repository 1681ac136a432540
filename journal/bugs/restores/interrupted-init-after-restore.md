# An interrupted `init` after a restore started with an empty ledger

**Found by** a tester (a model). The repeated command reported "ready", with no sweep or user of the backup.

**Cause.** The first command deleted the restored ledger in place. The second created an empty one in the remains, and copied it
over the host's.

**Fix.** Ledger directories appear and disappear by renames, an existing one is never replaced, and `join.json` marks the ledger
as prepared. An interrupted restore prevents a start.

**Test.** `tests/deployment/test_killed_commands.py`: `test_killed_first_start_keeps_the_restored_ledger`, and
`tests/deployment/test_killed_commands.py`: `test_killed_restore_starts_no_empty_cluster_and_can_be_repeated`.

**Cost.** None.
