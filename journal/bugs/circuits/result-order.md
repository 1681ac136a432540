# Imported results lost the order of their classical bits

**Found by** a review of the documented limits; a tester (a model) reproduced it. Measuring `c[1]` before `c[0]`, or applying
`cirq.align_left`, turned the outcome `10` into `01`.

**Cause.** Stim text has no classical bits, so results were numbered in execution order, which a transpiler may change.

**Fix.** Moving measurements would change the schedule. Where the two orders differ, the importers instead end the text with
`MPAD[result_order=...]`. The readout program applies it to outcomes, counts and samples. It is part of the program's digest, so
results in another order are not reused.

**Test.** `tests/circuit/test_result_order.py`.

**Cost.** A program that undid the execution order itself must stop doing so. Cirq circuits whose keys are not measured in sorted
order are reported in another order than before.
