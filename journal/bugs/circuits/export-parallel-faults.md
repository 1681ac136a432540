# PyMatching had far more errors on an export

**Found** during [work on the decoders](../../decoder-choice.md), with 2,508 errors against 138, and again by a tester (a model).

**Cause.** A circuit of distance 2 has edges with equal detectors and different observables. Stim sorts a model's faults by their
targets, and PyMatching keeps the first one's observables, however unlikely it is. qpunet's own counts were not affected.

**Tried.** Neither the order of the channels nor their tags change Stim's order.

**Fix.** Stim does not sort across a loop that it folds. Such an export now starts with one `MPAD(1e-15)` for the likeliest edge of each
group, and a loop without gates. Other exports are unchanged. Chromobius keeps the last parallel fault, which is still the same one.
Plug-ins and `chromobius` get the model without these faults, since qpunet sorts it for them.

Errors in 30,000 shots, for random cuts over three QPUs with shared copies:

| Circuit | PyMatching before | After | `matching`, other shots |
|---|---|---|---|
| Rotated memory, distance 2 | 1,813 | 727 | 723 |
| Rotated memory, distance 3 | 3,092 | 2,096 | 2,152 |
| Rotated memory, distance 4 | 2,656 | 2,677 | 2,661 |
| Toric code, distance 2 | 3,882 | 1,055 | 1,340 |
| Lattice surgery, distance 3 | 13,328 | 13,044 | 13,099 |
| Stim's color code, distance 3 | 2,723 | 706 | 662 |

**Test.** `tests/compiler/test_export.py`: `test_pymatching_on_stims_model_of_an_export_matches_the_built_in_decoder` and
`test_leading_faults_change_only_the_order_of_the_error_model`. They also fail if a later Stim folds loops differently.

**Cost.** An export builds an error model. The affected exports have more measurements, and flattening them restores the old order.
