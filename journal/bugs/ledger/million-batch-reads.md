# Three reads of a configuration with a million batches deposed the leader

**Found by** a tester (a model). Each read blocked the event loop for 1.1 s.

**Cause.** Every read, and the configuration's end on every host, sorted and hashed all batch digests.

**Fix.** Commits keep the hash of the leading full pages, so a read hashes only the rest. A write to an earlier page drops it. The
list of batches is encoded page by page, between other work.

**Test.** `tests/ledger/test_sweep_storage.py`: `test_the_outcome_digest_of_many_batches_needs_only_the_last_pages`.
