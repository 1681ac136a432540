# A backlog on workers was forecast twice too late

**Found by** a developer (a model), on the virtual cluster.

**Cause.** Shots that awaited an audit counted as remaining work, and no measurement counted before its commit. A shared timeline counted for each configuration.

**Fix.** Forecasts use the scheduler's held batches and measurements, and divide a timeline among its family. See [the figures](../../forecast-priors.md#the-queue).

**Tests.** `test_held_batches_are_not_computed_again`, `test_a_measurement_counts_before_its_batch_commits` and `test_a_family_pays_for_one_timeline`.
