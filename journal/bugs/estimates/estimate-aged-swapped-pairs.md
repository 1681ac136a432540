# Estimates missed swapped pairs that age behind a rarely late pair

**Found by** a tester (a model). Nine prefetched two-hop pairs waited in memory only if another pair was rarely late, and the data
qubits had `t2 = inf`. Sampling gave 5e-7, and the estimate was `completed` with 5e-18.

**Cause.** The tests for late timelines read only wait terms. The error of a swapped or purified pair is not one.

**Fix.** `StretchedWaits` adds those errors, and stretches their ageing like a wait. The tests now see all noise that depends on a timeline.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_ageing_of_swapped_pairs_behind_a_late_pair_is_found`.

**Cost.** One more stratum in such circuits: about 1 s a run in the test.
