# A data directory could have two watchdogs, or one that no command found

**Found by** a model's review of the operator's commands. A foreground start could get a second watchdog, a deleted directory kept
its processes, and deleted logs or a full cache prevented a restart.

**Cause.** The directory's lock ended before the watchdog had written its PID file, and the watchdog assumed that its files stay.

**Fix.** The watchdog inherits the lock, stops when its PID file is gone, and recreates `logs/`. A start deletes a crashed
cluster's cache before it writes.

**Test.** `tests/deployment/test_watchdog.py`: `test_foreground_start_holds_the_lock_until_its_watchdog_can_be_found`, and
`tests/deployment/test_watchdog.py`: `test_cluster_stops_if_its_directory_is_replaced`, and `tests/deployment/test_watchdog.py`:
`test_agent_restarts_after_its_logs_are_deleted`, and `tests/deployment/test_watchdog.py`:
`test_cache_of_a_crashed_cluster_is_deleted_before_anything_is_written`.

**Cost.** Deleting `watchdog.pid`, or moving the directory, stops the cluster.
