# A refused `cluster up --hosts 5` still created five hosts

**Found by** a tester (a model). A retry with three hosts then waited for the other two.

**Cause.** Ledgers and identities were written before the ports, etcd and the file limit were checked.

**Fix.** All checks come first.

**Test.** `tests/deployment/test_data_directory.py`: `test_refused_start_creates_no_host`.

**Cost.** None.
