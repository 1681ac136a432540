# Matchers make errors that other decoders avoid

**Found.** In [the rate check](rate-check.md) and [the error floor](error-floor.md).

**Cause.** Minimum-weight matching neither counts the solutions of each logical class nor uses the correlations of Y
errors. Correlated matching only approximates the latter.

**Tried.** Ties: unrounded weights changed the errors of ten cuts of distances 3 and 5 by under 2%. A distance-5
unrotated code with equal probabilities on its data qubits has 4,280 errors against PyMatching's 4,098, and finer
weights cannot separate equal probabilities. The choice of `auto`: in 30,000 shots at noise 0.002, `bp-ensemble` took
lattice surgeries of distances 3 and 5 from 294 and 80 errors to 225 and 49, and honeycomb codes of distances 3 and 4
from 71 and 17 to 45 and 5, in 13 to 330 times the time. It refuses large models, so switching would mix two decoders
in one threshold plot. Correlated matching: PyMatching itself, on Stim's own model of the distance-3 code, mispredicts
4 single faults. Correcting those would make `pymatching-correlated` differ from the library that it names.

**Still open.** Expected to fail: `test_ties_do_not_change_the_error_count`,
`test_auto_has_about_the_errors_of_the_ensemble` and `test_correlated_matching_corrects_every_single_fault`.
