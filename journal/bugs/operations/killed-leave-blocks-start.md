# After a killed `leave`, every start waited 120 s and failed

**Found by** a tester (a model). `leave` was killed after the removal had committed. `up --hosts 4`, or any start of the cluster
of `run`, then failed with "not a voting member".

**Cause.** A start excused only the last host, and only for a revoked certificate. A fourth host became the last one, and
temporary keys gave the removed host a new certificate.

**Fix.** `leave` records its request before it sends it. A start does not wait for that host, and finishes the removal before it
adds hosts. A plain start does not finish it, because the operator's repeated `leave` would then remove a second host.

**Test.** `tests/deployment/test_data_directory.py`: `test_cluster_grows_after_an_interrupted_leave`.

**Cost.** `up --foreground` refuses to add hosts until the removal is finished.
