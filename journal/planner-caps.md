# The planner's caps, tolerances and fallbacks

Three bugs shared one habit: at a limit, the planner pursued something else than it reported. This is an audit of every constant and every `except` in
`simulation/planner/` and `simulation/pipeline/`, by a model. The rule: a limit may bound the search's work. If it changes what is minimised, `plan.objective` says so.
No entry can make a plan's shots wrong, since the verifier and the pilot run on the whole circuit and the whole network.

## Those that can change the objective

Unless another file is named, the tests are in `tests/planner/test_applied_objective.py`.

| Where | Beyond it | Now | Test |
|---|---|---|---|
| 256 logical flows | Only the circuit's own observables counted | Removed | `test_planning_circuit.py`, with 258 flows |
| Checks without detectors | Their classes were dropped | They are derived | `test_planning_circuit.py` |
| A derived check has at most twice the records of the largest detector | It may be a global parity | It counts if more classes are then protected | `test_planning_circuit.py`: honeycomb, and Bacon-Shor with 14 records against 6 |
| No protected class, or all measured by the circuit | Its own observables count | `measured` | One round; `MPP` |
| No detectors, sensitivities over `MAX_ELEMENT_COUNT`, or no predictor (256 detectors, half of the errors listed, a third hyperedges) in a circuit too large to race (20,000 operations) | Faults are counted | `faults` | No detector; a refusal of the flows |
| Every finalist's error model is refused | Ties are broken by ebits | `ebits` | Infinite objectives |
| The finalists miss the budget | The plan of `ebits` or `duration` won | Searches with a penalty come first, and the fallback is named | Four tests |
| The predictor has 64 observables | Others share their classes, so trials took their distances from the cut itself | They get their class's distance. Trials count every observable | `test_planning_circuit.py` covers the classes only |
| No decoder takes a race's circuit | Finalists keep the order of their objective | Unchanged | |

## Those that bound a constraint

| Where | Effect |
|---|---|
| Six partial repairs of mean loads | Every visit is then cancelled, which meets the limits (`test_loads.py`). |
| A mean load is rounded down | It is stated in the manual, and results give the exact mean. |
| A scaled pilot may exceed a budget by 3% | The finalist only stays in the ranking. The whole circuit is checked without that tolerance. |
| The cheapest plan is 1.5 times above a limit | The configuration is refused with that plan's figures, without further searches (`test_planner.py`, at half the cost). |
| QPUs without routes are left out after a refusal | `used_qpu_count` and the loads show it. |
| Automatic purification has 0 to 2 rounds | It is stated in the manual. |
| `partition` is listed up to 2^18 qubit indices | Beyond that it is `null`. |
| A plan file omits a link under automatic purification | The planner chooses its rounds, which were 0. They stay 0 if the file's routing cannot run with them (`test_plan_files.py`). |
| A plan file's times are at most 100,000 s | A longer one is refused. |
| A suggestion's variant is refused | It is not suggested. |

## Work limits

These keep the objective, and change only how well it is minimised.

- Search: the work of a run and of each rung, 200,000 piloted operations a rung, the counts of replicas, reserves and link groups, the race's seconds and its
  threshold, the 5% by which a sweep keeps its first finalist, and the fixed fidelities of a search.
- Model: the last 8 rounds of a periodic circuit, 64 candidate periods, the sources of walks, 10,000 listed errors of up to 15 faults, 8 repeaters,
  16 gates of a compound copy, nets of 32 pins, and 4 times of a QPU's failure.
- Placement: the sampled pins and the quick preset of the partitioner, the smoothing of coordinates, the windows and steps of phases, and tables of 4,000,000 cells.
- Routing: chains of 6 moves.
- Network: the search has 256 QPUs, or twice as many as there are qubits, around the best QPU or a given partition (`test_subnetwork.py`, with 257 and 300).
