# A revoked worker's held results were committed

**Found by** a tester (a model). One to two million shots were committed after the revocation of their worker's file had been acknowledged.

**Cause.** Only the connection checked the credential, and held results outlive it.

**Fix.** A worker's plans, batches and runs name their credential. The host drops a hold whose file is no longer valid. The ledger rejects an entry whose
file is revoked, since the host may learn of that late. Expiry needs a clock, so only the host checks it.

**Test.** `test_no_held_batch_of_a_revoked_or_expired_file_counts` in `tests/scheduler/test_held_results.py`.

**Cost.** The dropped batches run again. Each entry of a worker has 64 more characters, which compress well. Ledger format 10.
