# `accuracy` protected only the measured basis

**Found by** two testers (models). A distance-9 Z memory with only its Z detectors got a plan with a Z rate of 1.5e-5 and an X rate of 0.099.
The X and Z memories of 129 patches got different plans, and those of 128 did not.

**Cause.** A class counted only if declared detectors protected it. The repetitions of an undeclared check looked like logical flows,
so a cap of 256 flows dropped all of them, and real logical qubits too.

**Fix.** `undeclared_checks.py` gives each constant parity that is neither a detector nor an observable a detector in the planning circuit, and the cap is gone.
Protection is now tested on sums of flows, so it does not depend on their basis. Where no other class can be protected, `plan.objective` says `measured`.

| Parity for a check | Outcome |
|---|---|
| Plain elimination | Not tried: it compares every round with the first, which is no graph. |
| The previous measurement with the same flow, or else the parity that starts latest | Equal to the declared detectors for surface, toric, colour and bicycle codes. With all detectors declared, the honeycomb code gained global parities of 150 records and lost its graph. |
| The same, without parities over twice the largest detector | The honeycomb code with one basis's detectors kept 2 of its 4 classes, because a global parity ends on the same record as a local one. |
| The same, with a second elimination among neighbours, and earlier checks removed (chosen) | All 4 classes, and a graph. Larger parities still count if they protect more classes, as in an uneven Bacon-Shor code. |

**Test.** `tests/planner/test_planning_circuit.py`: `test_detectors_of_one_basis_give_the_circuit_with_all_detectors`,
`test_undeclared_checks_protect_every_class_at_full_distance` and `test_every_class_of_129_logical_qubits_counts`.

**Cost.** The planning circuits of all generators are unchanged. At distance 31, deriving one basis's checks takes about 0.2 s.
