# The second start on a full disk failed, although the reserve was whole

**Found by** a tester (a model), who repeated the case of a disk that fills during a stop.

**Symptom.** The disks of three hosts filled during one stop, and again during the next. The second `cluster up` failed with `no epoch can start`, so nothing could be deleted.
Each host had its whole reserve, and 60 MiB free. Three hosts on one disk failed at their fifth start.

**Cause.** etcd preallocates a write-ahead log of 61 MiB, and a spare one if it fits. A start needs slightly more space than the stop has kept, so the first start lost the spare file, and the second the required one.
The reserve was never released for etcd, and even grew into the space of its former files.

**Fix.** Once those files are deleted, the reserve shrinks by what etcd lacks, or stops growing for 15 s if etcd needs that space. This also applies to a new epoch of a running host.
A first version only released space. One host's reserve then grew between the check and etcd's allocation, and the third start failed.

**Limit.** Each such round of start and deletion gave the other program 10 MiB of the reserve. Five rounds worked, and the sixth found the reserve empty.

**Cost.** One more look at the free space for each start of etcd.

**Test.** `check_reserve_provides_the_space_that_etcd_lacks`.
A first test repeated the stop three times, and waited for etcd on every host. It failed once under load: one etcd got exactly the space of its two files, had none for its database, and exited. The other two served.

**Also.** `check_deletions_work_after_a_deletion_and_a_crash` failed in 2 of 12 runs under load, since a host now answers a request for its reserve before it releases any.
A result that commits meanwhile takes no space from a reserve. The test now waits for the releases before it expects a refusal, and passed 24 of 24 runs.
