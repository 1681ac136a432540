# An `init` that started no host blocked the next restore

**Found by** a tester (a model), from the code. After `init` had failed for lack of etcd and its directory was deleted, `restore` claimed
that this machine had started another restore.

**Cause.** `init` and `join` registered the cluster when they created its files, and again when they started it.

**Fix.** Only the start registers it, after its checks of etcd, limits and ports. A host that fails later stays registered: it may have served.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`: `test_init_that_started_no_host_blocks_no_restore`.
