# PyMatching can have far more errors on an export

**Found.** During [work on the decoders](decoder-choice.md), with 2,508 errors against 138, and again by a tester (a
model).

**Cause.** A cut that lowers the distance to 2 has faults with equal detectors and different observables. Stim lists
the one without observables first, and PyMatching keeps the first one's observables. The exported circuit itself is
right, and qpunet's own counts are not affected.

**Tried.** On a two-qubit example, neither the order of the channels nor their tags changed which fault PyMatching
kept. Putting the unlikely one in a later `REPEAT` block did. Exploiting that would need artificial loops or faults in
the export, and would rely on how Stim folds loops, while Chromobius needs the opposite order. Adding detectors to the
observable would change its meaning. Neither was built. The manual gives the lines that sort the model.

**Still open.** Expected to fail: `test_pymatching_on_stims_model_of_an_export_matches_the_built_in_decoder`.
