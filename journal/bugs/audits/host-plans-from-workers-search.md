# A host's plan from a faulty worker's search result was never audited

**Found by** a tester (a model), by reading.

**Cause.** Search results were shared without their origin, and a host's plan needs no audit.

**Fix.** A shared result says whether a worker computed it, and a host then searches itself. Auditing the host's plan instead would repeat
the same search, and a batch.

**Test.** `tests/scheduler/test_discarded_plans.py`: `test_a_hosts_plan_from_a_shared_search_result_is_audited` and
`test_a_host_plans_only_from_a_hosts_search_result`.

**Cost.** A host repeats a search that a worker ran first, on one thread, and its result replaces the worker's. That was not timed.
