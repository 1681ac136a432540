# A worker's wrong time unit escaped the audit through reused batches

**Found by** a tester (a model). A worker's plan with a doubled `sum_unit_s` reused the batches of a configuration that differed
only in a slack `budget`, and completed with `mean_duration_s` 0.241 for 0.1205.

**Cause.** Only a committed batch opens the audit of a plan. `reuse_key` covered the programs, the model and the stream key, but
not the units of a batch's times.

**Fix.** `reuse_key` covers `tick_s` and `sum_unit_s`. A plan with a wrong unit runs its own batches, and is audited.

**Test.** `tests/scheduler/test_reuse_keys.py`: `test_only_plans_with_equal_time_units_share_batches`.

**Cost.** The host parses each new plan's summary once more.
