# `run` made another command's cluster delete its keys

**Found by** a model's review of every delete and overwrite. With a cluster from `cluster up --data-dir cluster` running, `run -o
.` made it delete its authority and `client.toml` at its next stop.

**Cause.** `run` marked the keys of `DIR/cluster` as temporary even if it only joined that cluster.

**Fix.** It marks only a cluster that it starts.

**Test.** `tests/cli/test_repeated_run.py`: `test_run_leaves_the_keys_of_a_cluster_that_it_did_not_start`.

**Cost.** None.
