# A saturated host kept the workers that it once had to accept

**Found by** a model that read the code.

**Cause.** A host moves only workers that have an alternative, and it noted that once, when they connected. The other hosts may have been full or down only then.

**Fix.** That note expires after 60 s.

**Test.** `test_a_host_that_is_saturated_for_an_hour_moves_workers`

**Cost.** A worker that can reach only one host may lose its running batches once a minute, while that host is saturated and over its limit.
