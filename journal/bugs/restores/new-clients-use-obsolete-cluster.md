# Each command could use a replaced cluster or a split brain

**Found by** a model's review of the documented limits. A former majority that no restored host reached acknowledged the sweeps of a user who
had already used the restored cluster. A command after a restore showed lower counts without notice.

**Cause.** A client kept its position only in memory, and each command is a new client.

**Rejected: store the position.** After every restore from an older backup, the true cluster would refuse every user for good. So would it after
a user had once reached a split brain. Two positions do not say which history is the valid one.

**Fix.** Replies over HTTPS state the generation of the cluster's authority, and name the authorities that it has replaced. Both facts stay
true for ever. Clients store them in the user's state directory and send them with each request. A host that they prove obsolete replies
503, and the client tries the next endpoint. The first reply from a new authority gives a warning.

**What no fix can cover.** If no message has passed from the restored cluster to a former host or to the user's machine, then both are in the
same state as when a minority is merely down. P1 requires service in that case. A client that waited for every endpoint in its file
would stop at the loss of any one host.

**Test.** `tests/deployment/test_obsolete_clusters.py`. `tests/deployment/test_replaced_directories.py`:
`test_unreachable_former_cluster_acknowledges_no_sweep` is the case without any contact, and is expected to fail.

**Cost.** One directory listing for each request. If an operator goes back to a replaced cluster, users who reached the restored one must delete
their record. The refusal says so.
