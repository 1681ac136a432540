# `solve` did not say that it measured one basis

**Found by** a tester (a model). For a Z memory, fidelity 0.9 sufficed without a qualification. X plus Z needs 0.988.

**Cause.** `reason` mentioned the bases only if a pairing had failed.

**Fix.** It uses the rankings' test for another basis, and says that X plus Z can miss. The answer is true for the basis that was asked for, so it stays.

**Cost.** None.

**Test.** `test_answer_for_one_basis_says_that_x_plus_z_can_miss`
