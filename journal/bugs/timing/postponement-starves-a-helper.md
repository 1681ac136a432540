# A postponed preparation made an older qubit wait

**Found by** a tester (a model). A qubit that needed to live for 27 ms lived for 149 ms.

**Cause.** The third postponement may delay the final measurement of a preparation's helper qubit. It did so although that helper had to begin early, for a gate on the critical path.
Its timers are accepted or rejected together, so one that only moved a wait, or added to it, came in with those that gained.

**Fix.** If that postponement stretches a state by over twice the longest wait for a pair, a fourth candidate keeps the measurements that follow at their times. The total wait decides, as before.
Replacing the third was rejected: one helper's wait can spare a whole block its own.

| Policy | Total wait | Shot | Qubit 2 | Qubit 3 |
|---|---|---|---|---|
| No timers | 645 ms | 262 ms | 26 ms | 198 ms |
| Third postponement | 515 ms | 265 ms | 149 ms | 81 ms |
| Fourth (now chosen) | 512 ms | 263 ms | 25 ms | 201 ms |

The last two columns show that this circuit has no free gain: the two qubits share a gate, and one of them must wait for the other's deadline. Where the helpers outnumber the fresh qubits, the total falls.

**Test.** `tests/physics/test_preparation_times.py`: `test_postponed_remote_preparation_starves_no_qubit`.

**Cost.** One more trial, only for a circuit that has the third postponement and such a state.
