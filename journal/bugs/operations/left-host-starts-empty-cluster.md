# The directory of a host that had left started an empty cluster

**Found by** a tester (a model). After `leave`, the service manager's restart created a cluster that served the same `client.toml`
without sweeps. A restore into that directory kept the former administrator's token.

**Cause.** `leave` deleted the settings, kept the token and left no marker.

**Fix.** The file `left-cluster` makes `up` exit 2, on which the example service does not restart. `init`, `join` and `restore`
move another cluster's token and client file aside.

**Test.** `tests/deployment/test_data_directory.py`: `test_directory_whose_host_has_left_starts_no_cluster_and_lends_no_token`.

**Cost.** None.
