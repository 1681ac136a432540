# Sweeps of 0.4 were read under the rules of 0.5

**Found by** a tester (a model), after real upgrades. The tests are in `host/test_earlier_sweeps.py`.

| Symptom | Cause | Fix |
|---|---|---|
| Repeating a submission with its idempotency key gave "different contents". | Clients now derive `series`, which the stored sweep lacks. | The comparison ignores `series` if the stored sweep has no such key. |
| A stored plan could not be exported if its circuit had `CX[bell_pair]` on used qubits. | The circuit was parsed under the rules of engine 8, where the tag has a meaning. | For a plan of an earlier engine, the tag is removed first. |

**Cost.** None.
