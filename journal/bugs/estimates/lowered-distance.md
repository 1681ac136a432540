# `lowered_distance` was false for the honeycomb code, and missed cuts of a torus

**Found by** two testers (models). The honeycomb code of distance 4 was "lowered from 8 to 5", even on one QPU. A cut that took a toric code
from 12 to 11 had `null`.

**Cause.** `before` counted only one-qubit faults, and `after` the parts of all faults. Both searched only the cycles through one node.

**Fix.** `before` is at most the distance in the uncut circuit's own error model. Both search from all nodes of a cut of the odd cycles, 64 nodes in one pass.
`plan --distance` shares that search. A fault that flips no detector now counts as distance 1.

**Tried.** Undecomposed faults, as Stim uses. Y errors at a surface code's corners then join both bases into cycles: 2,634 cut nodes at distance 31 with 54 rounds,
and 33 s with one search for each, beside 0.9 s for a second error model. The prediction's own decomposed model has no cut node there.

**Test.** `tests/estimation/test_prediction.py`: `test_honeycomb_code_that_keeps_its_distance_has_no_lowered_distance` and
`test_lowered_distance_is_found_on_any_cycle_without_a_boundary`.

**Cost.** One more graph search for each plan. A plan that may have lost distance also builds the uncut circuit's error model.
