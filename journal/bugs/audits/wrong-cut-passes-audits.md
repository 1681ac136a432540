# A worker's plan with another cut or budget passed its audit

**Found by** a tester (a model). A worker whose planning input was altered ran another partition than the user's, and completed with 12 ebits
under `max_ebits = 5`. A host also copied such a plan for another seed, even after the worker's refutation.

**Cause.** The audit rebuilt the programs from the worker's own serialized plan. A host's copy counted as the host's plan, which has no audit.

**Fix.** The audit also plans the configuration from its input alone, and compares the programs' digest. Checking the plan against `[plan]` and
`[budget]` would be cheaper, but would miss a wrong `auto` cut. A host's copy of an unaudited plan keeps its planner, and no machine copies a
refuted worker's plan.

**Tests.** The case `wrong-cut` of `test_a_plan_that_only_its_worker_can_use_is_replaced`, and `test_a_hosts_copy_of_an_unaudited_plan_keeps_its_planner`.

**Cost.** Each configuration that a worker plans is planned twice, with its search unless the auditor has cached that. That was not timed.
A configuration that a worker planned before a change of the planner runs again.

**Still open.** A host that plans from a worker's search result has no audit: `test_a_hosts_plan_from_a_shared_search_result_is_audited`.
