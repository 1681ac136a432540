# A worker could be excluded without its results being repeated

**Found by** a tester (a model), while writing the scenario `disputes-3`. No run showed it.

**Symptom.** A worker exits with code 3, but its committed wrong batches are never disputed.

**Cause.** A host closed the worker's session as soon as the leader's grant arrived, and only then appended `SuspectWorker`. A leader that had just been cut off
could thus exclude one of its own workers. If it then crashed or replaced its replica, the entry was lost, and the worker never gave a later audit the chance to find it again.

**Fix.** A host excludes a worker only once `SuspectWorker` is committed. The leader discards the worker's results meanwhile, as before.
If the entry is lost, the worker keeps running, and stays subject to audits.

**Test.** `test_a_host_without_a_quorum_excludes_no_worker`.
