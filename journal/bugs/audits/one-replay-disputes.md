# One host's wrong replay disputed a right result for good

**Found by** a reviewer (a model) who read the code. A test with one faulty host of three confirmed it.

**Cause.** A host that replayed a batch for `samples` took its own digest for the truth.

**Fix.** After a mismatch it asks the other hosts to replay the batch. It disputes the result only if more hosts have its digest than the committed one.
Otherwise it replies 503, and the client tries another host.

**Test.** `test_one_hosts_wrong_replay_disputes_nothing` in `tests/host/test_samples.py`.

**Cost.** One replay on every host, only after a mismatch.
