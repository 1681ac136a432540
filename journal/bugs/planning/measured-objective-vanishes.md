# `objective = "measured"` was blind on circuits of over 8 rounds

**Found** by a developer (a model), while tracing [the effect of the gate order](plan-depends-on-gate-order.md). Every finalist of a
distance-11 memory had the objective 0. At distance 7 with 12 rounds, `measured` had a sampled rate of 0.091, and `accuracy` 0.028.

**Cause.** The search keeps a periodic circuit's last 8 rounds, and gives one node to the detectors that the same faults of equal gates flip.
`measured` keeps the detectors of the removed rounds. Noise still flips the last of them, but no gate's fault does, so they all became one node.
It joined the code's boundaries, which gave a distance of 2 or 3. Walks count up to twice the distance plus 2, so a code of distance 7 had none.

**Fix.** Each detector that no gate's fault flips has a node of its own. On surface, toric and repetition codes of 3 to 21 rounds, the planner's
distances now equal the circuit's. The distance-11 plan's prediction fell from 1.06e-3 to 2.4e-4.

**Test.** `tests/planner/test_objective.py`: `test_measured_sees_the_distance_of_a_circuit_of_many_rounds` and
`test_measured_beats_accuracy_on_a_circuit_of_many_rounds`.

**Cost.** None measured. The main job's six default plans kept their pairs, durations, objectives and predictions.
