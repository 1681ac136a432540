# A failed start deleted the space for the next one

**Found by** a tester (a model), who noticed a missing reserve after a start had failed on a full disk.

**Symptom.** `cluster up` failed because one host's port was in use. All three hosts then lacked their reserve and etcd's files.
Once the disks had filled, the next start failed with `disk I/O error`, and nothing could be deleted.

**Cause.** A host deleted those files at its stop if the directory had a `users.lock`, as those of `run` and `LocalCluster` do. But `cluster up` also holds that file until its hosts are ready, so that a failure or Ctrl-C stops them.

**Fix.** A host keeps the files if its start has found a reserve, except in an output directory of `run`.

**Cost.** A `LocalCluster` whose agent was killed keeps that host's 154 MiB in its data directory.

**Test.** `test_failed_start_keeps_the_space_for_a_full_disk`.
