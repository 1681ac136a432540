# A merge dropped independent shots

**Found by** a tester (a model), from the known limits. Two runs of one seed, with batches of 10,000 and 20,000, pooled to half their shots.

**Cause.** Runs were told apart by seed alone, although the batch size keys the random streams too. Results did not record that size
where a slow decoder had lowered the default.

**Fix.** The plan records `stream_batch_size`, and runs are told apart by both.

**Test.** `tests/analysis/test_merging.py`: `test_one_seed_pools_across_batch_sizes` and the next.

**Cost.** Results before engine 4 lack the field. There, a default size and a power of 2 that it may equal still count once, because
no shot may count twice.
