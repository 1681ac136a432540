# A stopped host could not start on a disk that had filled since

**Found by** a tester (a model), and its second half by the developer, on repeating it through `cluster up`.

**Symptom.** The agent exited, so no sweep could be deleted. `cluster up` itself ended with `[Errno 28] No space left on device`, also after a reboot.

**Cause.** A clean stop deleted the reserve and etcd's files. The launcher writes its settings before any host can release a slice, and then waited 120 s for a host whose reserve was incomplete.

**Fix.** A stop keeps what a crash keeps, except in the local clusters of `run` and `LocalCluster`. The launcher frees one slice on a full disk, and takes a host that can record deletions as started, with a warning.

**Cost.** A stopped host's directory takes 155 MiB more.

**Tests.** `tests/operations/test_full_disk_start.py`, and `check_hosts_start_on_disks_that_filled_during_a_stop` in `tests/replication/test_full_disks.py`.
