# Plan files with releases did not fit the circuits that they should

**Found.** By two testers, both models. A Steane memory's plan of 3 rounds was invalid for 4 to 8, a lattice surgery's
was invalid with `si1000` noise, and a saved plan lost a release whose qubit returned to the same QPU.

**Cause.** The last round releases qubits that a longer circuit still needs, and it was repeated. Idle noise counted as
an operation on a released qubit. The writer dropped every release before a placement, but the reader implies one only
between different QPUs. Reset entries were also repeated by their next gate, which can be a round after the reset.

**Fix.** Repetition stops before the round of the first release that no reset entry follows, and takes each reset entry
with the round of its reset. A restart lets a released qubit return at its reset. Single-qubit Pauli noise on a released
qubit becomes a channel without errors. The writer keeps the release.

A fuzzer of plan files then showed that a shortened plan lost the reset entries of its last round, whose moves can free
slots. If a plan fails without them, they are now applied. `--write-plan` cannot save such a plan again.
It also failed on the `close` of a copy that had closed after its last gate, which is now skipped.

**Test.** `test_plan_that_releases_finished_qubits_applies_to_more_rounds`,
`test_noise_of_a_released_qubit_does_not_reach_the_next_occupant_of_its_slot` and
`test_saved_plan_keeps_a_release_whose_qubit_returns_to_the_same_qpu`.

**Cost.** The planner can also release a qubit that has idle noise, so such plans may change.
