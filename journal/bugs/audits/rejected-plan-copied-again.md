# A host kept copying a plan that it had rejected

**Found by** a tester (a model). After a worker's plan was rejected, three later sweeps each ran all shots at 12 ebits under
`max_ebits = 5` before they were refused.

**Cause.** The scheduler still named the refused configuration as a plan source, and a lease checked only for a refuted worker.

**Fix.** A lease also skips a source whose plan or batch is refuted.

**Test.** `tests/scheduler/test_discarded_plans.py`: `test_a_host_does_not_copy_a_rejected_plan`.

**Cost.** Such a lease repeats the search.
