# Another code hid a Y bias from `auto`

**Found by** a tester (a model). A Y-biased code had 824 errors beside an independent repetition code, and 453 alone.

**Cause.** The shares of Y errors and of dependent heralded edges were those of the whole circuit.

**Fix.** They are taken for each independent part: the qubits that gates join, and the detectors that edges and heralds join.

**Cost.** None for a circuit without a Y-biased channel, which now ends the test at once.

**Test.** `test_other_code_does_not_dilute_the_noise_that_needs_both_bases`
