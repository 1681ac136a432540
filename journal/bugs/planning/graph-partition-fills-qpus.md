# `graph` with `state` was far worse on nearly full QPUs than in 0.2.0

**Found** in [the reference sweep](../../planner-scatter.md): 10 times the errors on 40 QPUs.

**A wrong guess.** The cut fills 14 of the 40 QPUs, so it was blamed. But 0.2.0's own cut fills 13, and given the new cut, 0.2.0 predicts
5.4e-4 for the X memory at fidelity 0.96, against 3.7e-3.

**Cause.** With a fixed partition and only state teleportation, nearly all of the gain comes from moves within a phase, which the third
rung makes first. 0.2.0 annealed them from the temperatures 0.3 and 0.1. Since then replicas take turns at 0.14 and 0.3, and a large
circuit has only one replica, so it never got 0.3. That explains a factor of about 2. The rest was the annealer's seed.

**Fix.** A single replica of that rung takes the higher temperature, for these options only.

The objective at distance 31 and fidelity 0.97, in units of 1e-6, as the geometric mean and range of five seeds:

| QPUs | 0.2.0 | Before | After |
|---|---|---|---|
| 40 | 7.2 (2.1 to 16) | 19 (9.9 to 51) | 9.2 (4.9 to 24) |
| 44 | 1.3 (0.86 to 2.4) | 2.3 (1.0 to 3.1) | 1.4 (0.73 to 2.4) |

The product's own seed is an unlucky one: it went from 39 to 12 on 40 QPUs, where 0.2.0 has 5.0, and from 1.0 to 2.4 on 44.

Sampled or estimated X plus Z rates at fidelity 0.95, with standard errors of 5 to 16%:

| Circuit | QPUs | Before | After |
|---|---|---|---|
| Reference | 40 | 2.1e-2 | 7.6e-3 |
| Reference | 46 | 1.2e-3 | 8.7e-4 |
| Rotated memory, distance 21 | 19 | 2.2e-4 | 1.5e-4 |
| Unrotated memory, distance 15 | 18 | 1.1e-3 | 5.7e-4 |
| Toric code, distance 14 | 17 | 1.7e-3 | 1.2e-3 |

The objectives of a honeycomb code and a lattice surgery changed by factors of 0.89 to 1.01.

**Tried.** Omitting the moves between phases gained 8 times on one seed, and nothing on eight others after the fix. Forcing those moves
to free slots on full QPUs gained a further 1.1 to 3.5 times on 44 QPUs and nothing on 40. It was not kept, because it would also
override a partition that is uneven on purpose.

**The other rows of the sweep.** `graph` with `gate` differs only by Mt-KaHyPar's cut. On 40 and 64 QPUs, 0.2.0 has objectives of 2.5e-7
and 1.13e-6 with its own cuts, and 3.8e-7 and 9.4e-7 with the new ones, for which this version has 3.7e-7 and 9.4e-7.

**Test.** `tests/planner/test_scatter.py`: `test_state_teleportation_on_a_large_fixed_partition_is_as_good_as_in_version_0_2`.

**Cost.** The objective is X plus Z, so the rarer basis can get worse: by 2.7 times at distance 21.

## The allowed imbalance

Moves wait for each other on full QPUs, which annealing hardly sees. The objective of memories of up to 11 rounds, over four seeds:

| Distance, QPUs | Unit | `max_imbalance = 0.1` | `max_imbalance = 0` |
|---|---|---|---|
| 11, 10 | 1e-3 | 2.2 to 2.6 | 1.5 to 1.6 |
| 13, 12 | 1e-4 | 5.0 to 6.2 | 6.6 to 8.5 |
| 15, 12 | 1e-4 | 4.6 to 7.4 | 6.7 to 7.0 |
| 21, 19 | 1e-5 | 6.4 to 9.4 | 1.7 to 3.9 |
| 31, 40 | 1e-6 | 3.0 to 9.6 | 5.5 to 9.0 |
| 31, 44 | 1e-7 | 8.2 to 16 | 6.5 to 7.8 |

**Rejected.** Always taking the balanced cut loses on half of these, by up to 2.5 times.

**Fix.** If `graph` or `hypergraph` fills a QPU beyond its share and `remote_gate = "state"`, both cuts are searched, and the pilot
chooses. The objective cannot rise, and no other option's plan changes.

**Test.** `test_allowed_imbalance_does_not_make_state_teleportation_worse`.

**Cost.** Such a plan takes two searches, and can start from another cut than that of `remote_gate = "gate"`.

**Regression.** A tester (a model) got 54 ebits for a fidelity of 0.99 alone, and 42 after a fidelity of 1 with the same cache.
The choice to search both cuts used the placement for the real `link.fidelity`, which the key of a search omits. It now uses the search's own
first fidelity. Test: `test_balanced_cut_does_not_depend_on_the_fidelity_of_the_shared_search`.

**Still open.** The better of the two still spreads by 2.8 times on 40 QPUs. Annealing would have to price the chains of waits.
Expected to fail: `test_similar_efforts_give_similar_plans_with_state_teleportation`.
