# Repeated restores ignored an earlier one, or refused its backups

**Found by** a tester (a model). A first restored cluster started again, lacked an acknowledged sweep and accepted new ones, if both
restores were prepared before either started, if its directory was renamed, or if the backup was from 0.3.0 and its hosts had other
names. A saved `join.json` was also refused for the restored cluster's own backups.

**Cause.** As in [the earlier fixes](first-restore-returns.md), safety depended on a search: `restore` looked for a later
`join.json`, and took a failure to find or use one for proof that none existed. Nothing looked again at the start.

**Fix.** One rule: a restored cluster starts only if its lineage includes every restore of the same original that this machine has
started. Clusters are registered by public key, under a lock, before any process starts. The search only helps `restore` to meet the
rule, and its failure is a refusal. That names the remedy: any copy of the missing `join.json`, or deleting the record of a cluster
that is lost for good. Two clusters that were restored on different machines are chained by signing one branch with the other's key, so
a refused `join` has a remedy too. Agents copy revoked token hashes to the records, and a successor inherits all known ones, so they
outlive a renamed or deleted directory and a backup that lacks the user.

**Rejected.** With each cluster's private key in the records, `restore` would need no refusal, but the key would outlive `leave` and
the deletion of the data directory.

**Test.** `tests/deployment/test_restore_sequences.py` runs 40 seeded sequences of restore, init, join, rename and deletion. It checks
each new cluster by TLS handshakes with all earlier ones, and follows each refusal's remedy. It found one more false "belongs to another
cluster" in the first version of the fix. See also `test_up_refuses_a_prepared_restore_once_another_has_started` and the `record` case of
`test_restore_repeats_later_revocations`.

**Cost.** `restore`, `init`, `up` and `join` can now refuse. A machine still knows only the restores that its user has started there.
