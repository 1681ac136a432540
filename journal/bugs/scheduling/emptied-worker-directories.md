# Emptying a worker's directories stopped it

**Found by** a tester (a model). With the default `--cache-dir`, emptying `$TMPDIR` left a connected worker that finished no
batch. Emptying `--cache-dir` during the start made it exit.

**Cause.** The nodes' sockets are in `$TMPDIR`, and nothing created them again. The warm-up and the known batch wrote to the
cache, and did not retry.

**Fix.** The worker restarts its nodes in new directories when its socket directory has been emptied. The warm-up and the known
batch use that directory, so `--cache-dir` plays no part in a start.

**Cost.** The worker's running leases are repeated.

**Test.** `tests/worker/test_damaged_cache.py`: `test_a_worker_restarts_its_nodes_after_their_sockets_are_deleted` and
`test_a_worker_starts_while_its_cache_is_being_emptied`.
