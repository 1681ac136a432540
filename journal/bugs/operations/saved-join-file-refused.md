# `restore --keep-authority` refused the cluster's own join file

**Found by** a tester (a model). A `join.json` that was saved after `init` was "of another cluster" once the first host had left.

**Cause.** The file had to list one of the backup's hosts, even if the backup named the same authority.

**Fix.** The hosts are compared only for a backup that does not name its authority.

**Test.** `tests/deployment/test_replaced_directories.py`: `test_restore_accepts_a_join_file_whose_hosts_have_left`.

**Cost.** None.
