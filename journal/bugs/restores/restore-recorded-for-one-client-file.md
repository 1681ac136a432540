# A restore was recorded only for the client file that had reached it

**Found by** a tester (a model). A user reached the restored cluster with its new client file, and got no warning. The former hosts
then acknowledged a sweep that the same user submitted with the former file.

**Cause.** The client's record was kept under the hash of the file's certificate.

**Fix.** The record is kept under the ID of every authority that the reply names, and read under that of the file's certificate.
One record for all clusters was rejected: the request header would grow with every cluster that the user has ever used.

**Test.** `tests/deployment/test_obsolete_clusters.py`: `test_restore_is_recorded_for_the_former_client_file_too`.

**Cost.** A client that uses HTTPS imports `cryptography`.
