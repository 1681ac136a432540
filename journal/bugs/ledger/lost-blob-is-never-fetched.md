# A ready host lacked a circuit that was submitted again

**Found by** a tester (a model), on real processes.

**Symptom.** A host had once found that no host held a circuit. The circuit was submitted again while that host was paused. It caught up by a snapshot, became
ready, and never fetched the file, so `cluster restore` of its disk failed.

**Cause.** `lost_blobs` excluded a digest from every later repair.

**Fix.** A digest stays in that set only while it is referenced and absent. A snapshot, or a record that names it, removes it. A host is not ready while its last
comparison has found a blob missing.

**Test.** `test_blob_that_was_lost_is_fetched_after_a_snapshot`.

**Cost.** After a snapshot, a host is ready only once it has fetched the files.
