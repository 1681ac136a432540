# Forked processes got each other's replies

**Found by** a tester (a model). With one `Client` in a `multiprocessing.Pool`, 16 of 40 calls of `get_samples` returned another
batch's shots.

**Cause.** The children inherited the parent's idle keep-alive socket, and all read from it. In the same way a child of `os.fork`
inherited `LocalCluster`'s clean-up, which stops the cluster and deletes its temporary directory.

**Fix.** A connection has one session and one lock for each process ID. Only the process that created a `LocalCluster` closes it.

**Test.** `tests/client/test_client.py`: `test_forked_processes_get_their_own_replies_and_leave_the_cluster_running`.

**Cost.** A child opens its own connections.
