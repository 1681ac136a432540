# `graph` with `state` is far worse on nearly full QPUs than in 0.2.0

**Found.** In [the reference sweep](planner-scatter.md). With engine 4, its X memory on 40 QPUs at fidelity 0.96 is
predicted at 2.5e-3, against 4.6e-4 with 0.2.0. These are single plans, and were not sampled.

**Cause.** The cut fills 14 of the 40 QPUs completely, so moves wait for each other's data slots. Its busiest QPU also
has 3,036 pairs instead of 2,443. With 60 data qubits instead of 50, a shot takes 14 s instead of 26 s, and the
prediction is 7.7e-5. The counts are right for the plan, but the plan is poor.

**Tried.** A balanced cut gave 1.1e-3, and effort 3 gave 1.0e-3. On four smaller codes a balanced cut gained 0.99 to
1.9 times. Neither closes the gap, and balancing only for `state` would compare the two protocols on different cuts.

**Still open.** Expected to fail: `test_allowed_imbalance_does_not_make_state_teleportation_worse`.
