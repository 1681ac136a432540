# Two planted defects did not always occur

**Found by** two of three full test runs on a slow machine: the checker reported no violation for `shared-faults` in one, and for `shared-statistics` in the other.

**Cause.** Both defects act only on a shared timeline. In the second failure the results were right, and the links' CPU times suggest that each member ran alone.
By our reading, a sweep with under 10 CPU seconds left now keeps its priority, so a member can end before the next has its plan.

**Fix.** With these two defects, the agent leases no batch until the sweep has all its plans. The workload, the defects and the assertion are unchanged.

**Test.** `tests/faults/test_scenarios.py`: `test_checker_finds_defect_of_reuse_estimates_or_sharing`.
