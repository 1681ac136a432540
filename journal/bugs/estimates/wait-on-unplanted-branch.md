# An estimate ignored a rare wait on a longer branch of a logical path

**Found by** a tester (a model). Paths of 5 and 21 faults shared the fault that flips the observable, and the long one waited only
after a rare retry. The estimate was `completed` with 1e-14, for an exact rate of 4.1e-7.

**Cause.** The long branch is not planted, so the path bounds do not show its waits. Faults outside the planted paths were judged
separately only if one of them flipped an observable, which depends on how the observable is written.

**Fix.** They are judged separately if one of them is an edge of an observable's graph.

**Test.** `test_wait_on_a_longer_branch_of_a_logical_path_is_found`, against the closed form.

**Cost.** The pilot builds the observables' graphs again for each such check. The mask has the same faults as before for every
generator but the bicycle codes, which were not compared, at distances 3 and 7 on two QPUs.
