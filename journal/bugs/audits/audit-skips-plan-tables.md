# Audits skipped the lists and tables of a plan

**Found by** a tester (a model), by reading. On real processes, a worker's wrong `partition` and a doubled `predicted.mean_duration_s` reached a completed result.

**Cause.** `AuditedSummary` held only the scalars at the top level of the summary.

**Fix.** It holds a digest of each list and table. The entries of tables of predictions are compared one by one, with the tolerance of
`predicted_error_rate`. A differing prediction replaces the plan but refutes no worker, since it may depend on the processor.

**Tests.** `test_a_plan_with_a_wrong_list_or_table_is_replaced` on processes, and `test_an_audit_covers_each_key_of_a_summary_but_the_alternatives`.

**Cost.** The host hashes the summary for each audit of a plan.

**Still open.** Only a search computes `alternatives`, and plans copy them from other configurations. They are not compared:
`test_an_audit_covers_the_alternatives_of_a_plan`.
