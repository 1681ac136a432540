# A sweep of 10,000 files was never accepted

**Found by** a tester (a model).

**Symptom.** 503 after 80 to 156 s, with only a part of the files left on the host.

**Cause.** Storing the files took longer than the 30 s after which an unreferenced blob is deleted. The timeouts grew with the bytes, but not with the files.

**Fix.** An append pins its blobs until it returns, and a fetch until it ends. Each blob adds 50 ms to the timeouts of the append and of its distribution.

**Tests.** `test_blobs_of_an_open_request_outlast_the_retention_time` and `test_pinned_blob_is_collected_only_after_its_last_pin`.
