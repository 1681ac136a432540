# Audits refuted the workers of `benchmarks.cluster.many_workers`

**Found by** a model, by reading. With `--workers 10 --users 1 --configurations 100 --batches 10`, workers exited as refuted.

**Cause.** Hosts audited the invented plans and results, and each process also invented other results.

**Fix.** The workers state a decoder version that no host has, so they audit each other, and their results are seeded.

**Test.** None but that command.

**Cost.** The figures in docs/scheduling.md were not measured again.
