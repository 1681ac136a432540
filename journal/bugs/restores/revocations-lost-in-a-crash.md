# A crash or a restart made a restore revive a token

**Found by** testers (models), and the last two cases by reading the code for the same mistake. A token that was revoked after the backup
worked in the restored cluster.

**Cause.** Each path from the former cluster to the restored one had a stage that was not durable, or not read:

- A restored host kept the revocations that it fetched only in memory until it had a quorum. The former host had stopped for good by then.
- A former host that restarts without a quorum has only its checkpoint as its state, and reported that.
- A host wrote the machine's record up to a heartbeat after it had acknowledged the revocation.
- Only the machine that ran `restore` read its record. Another machine's was ignored when it joined.

**Fix.** A restored host stores what it fetches in `join.json` before it retires the former host. At every start it repeats the revocations
in that file and in its machine's records of the predecessors. A former host reports its `join.json` and its log too. It applies the log's
account entries to a copy of the accounts, since listing them would include a rejected revocation of the last administrator.
The host that serves a revocation records it before it replies. A host that retires itself waits up to 10 s for a restored
host's call, because a busy one could miss the former 3 s.

**Test.** `tests/deployment/test_later_hosts.py`: `test_revocation_fetched_without_a_quorum_survives_a_restart`,
`test_former_host_reports_a_revocation_after_its_checkpoint`, `test_former_host_reports_the_revocations_that_its_log_would_apply` and
`test_joining_host_repeats_the_revocations_that_its_machine_recorded`; for the delay,
`test_retired_host_waits_for_a_restored_host_to_fetch_its_revocations`. `tests/deployment/test_revocation_records.py`:
`test_revocation_is_recorded_before_it_is_acknowledged`.

**Cost.** A revocation's reply waits for the record, for at most 1 s. A retired host that no restored one calls holds its internal ports
for 13 s instead of 3 s. A logged revocation that was never acknowledged is repeated too,
as it already was in a restore that reads the former directory.
