# A moved data directory's former path reappeared

**Found by** a tester (a model), who moved a directory while a sweep ran. The remains refused a new cluster, and moving the directory back put it inside them.

**Cause.** Until the watchdog notices the move, agents reopen their ledgers and fill their caches. Nine calls created all missing parents.

**Fix.** The watchdog names its directory in the environment of its processes, and those calls use `create_directory`, which never creates that one. So there is no race.
A limit on the depth at each call was rejected, because the same code recreates a worker's deleted cache. So was cleaning up afterwards, when the path may be another cluster's.

**Test.** `tests/operations/test_directory_changes.py`: `test_agent_does_not_recreate_a_moved_data_directory`, which now sets the variable as a watchdog does, and `test_running_cluster_does_not_recreate_its_moved_directory`.

**Cost.** None.
