# A worker's wrong plan figures passed every audit

**Found by** a tester (a model), by reading. A planted fault confirmed it: a configuration completed with a wrong
`remote_gate_count`, `decoder` or default batch size. A wrong `decoder` could also exempt the decoder model from its audit.

**Cause.** Of the summary, an audit compared only `tick_s` and `sum_unit_s`.

**Fix.** The auditor rebuilds the summary and compares every top-level scalar, and the plan's `batch_size` and `timeline_digest`.
Only `predicted_error_rate` has a tolerance. Nested lists and tables are still not compared. Reused batches open no audit, so the
reuse key now covers the decoder and the four communication counts that a result takes from its plan.

**Test.** `tests/worker/test_audits.py`: `test_a_plan_with_a_wrong_figure_is_replaced`, and `tests/worker/test_audited_summary.py`.

**Cost.** The audit of a plan also computes its summary.
