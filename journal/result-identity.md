# Which results belong together

## Problem

Release 0.2 identified a result in one way for merges, another for X plus Z and a third for fits. Two partition files
called `cut.json`, with 2,955 and 291 errors, were pooled. A file saved with sorted keys no longer pooled with its other
seed. The report ranked seeds as cuts, and fitted 5.0 and 3.3 where `qpunet fit` gave 4.2.

Families came from dropping each key that the others determined. Any key that happened to change with the distance was
therefore ignored: T1 of 10 ms at distance 3 and none at distance 5 gave a suppression of 39, against 2.0 and 7.3.

## Identity

`analysis/identity.py` is the only definition, and every output starts from rows pooled by it.

- **Options are part of it.** Pooling `remote_gate = "auto"` with `"gate"` wherever their plans agree would take points
  out of one of the two curves. They stay apart and are marked as the same plan.
- **The routing digest is not enough.** It leaves out the schedule, so the expected faults count too. They are not enough
  either: a vertical and a horizontal cut both have 2.319.
- **Files without `engine_version`** are told apart by their plan's fields. The result's own fields would not do, because
  release 0.2 served the sweeps of 0.1 in its own format.

## Families

These were argued from examples, which are now `tests/analysis/test_families.py`. Only the last two were built.

| Rule | Outcome |
|---|---|
| The sweep file's axes | One `case` list may hold cuts and distances, and splitting a sweep into files would change the fit. |
| Keys whose values map one to one | Misses `qpu_count` 2, 2, 3 at distances 3, 5, 7. |
| Keys whose values are no full product | Joins distance and fidelity as soon as each distance has its own grid. |
| Drop each key that the others determine (e535cc0) | Joins different experiments, and one more point changes every family. |
| A fixed list of size keys, with stated rules where a distance has several sizes (chosen) | An unknown key separates results. What no rule covers is named, not guessed. |

The list alone would break the usual threshold study, in which circuit noise, protocol error and link infidelity scale
together. Quantities in an exact ratio are therefore one axis. Anything else needs `--vary`. The default axis was first the key
with most values, which chose the fidelity when two ratios were swept; it is now the key with the longest curve.

Labels still decide where a distance has several cuts and no rule pairs them, because nothing else says which plan
file at distance 7 continues which at distance 5.

## Shared waits

Configurations with one `timeline_digest` have positively correlated errors. That makes ties conservative, and pooled seeds
never share waits. Only X plus Z adds such rates. `benchmarks/throughput/timeline_correlation.py` measured at most 0.058 in
surface codes. But if only rare long waits cause errors, the correlation approaches 1/2, and independent intervals then
fail the coverage test. The interval uses that bound and no fitted rule, which makes it up to 22% wider for one observable.
