# Preparations with another use still ran at the start of the shot

**Found by** a tester (a model). Five circuits had 9 to 590 times the errors of their controls, or early seam qubits in the built-in
lattice surgery.

**Cause.** A preparation was timed as one rigid block. The earliest deadline of any of its tasks moved all of them, and a block that
was refused ran as early as possible. A block that relied on being postponed later was held back by its second use. For remote
preparations, the end of a discarded qubit's QPU counted as a use.

**Fix.** Such a block is timed in parts, each against its own remaining time. Preparations move to their latest starts when they are
placed. A QPU may end as late as the shot does, and an unused request holds nothing back.

**Test.** `tests/physics/test_preparation_times.py` compares each reset with an independent backward pass, and
`test_discarded_partner_does_not_hold_back_a_remote_preparation`. Before the fix, 10 of 300 random circuits had a reset that was
over three pairs early. Now none has.
