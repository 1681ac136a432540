# Postponed requests delayed qubits in use

**Found.** By a tester (a model). Six dependent remote gates on fresh qubits and one communication qubit took 0.194 s
instead of 0.126 s, because the first began after 80 ms. They now take 0.125 s.

**Cause.** [The backward pass](preparation-at-shot-start.md) subtracted bare pair times from rough times that
include waits for slots, and took the difference for slack. It also ignored the slots that qubits in use need.

**Fix.** A request that is not postponed keeps its rough ready time. Postponed requests have a margin of 1.5 standard
deviations of their chain. If the second list schedule delays a task that is not fresh by over one pair's time plus its
standard deviation, the first one is used.

**Test.** `test_fresh_chain_on_the_critical_path_starts_at_once` and
`test_postponed_requests_do_not_take_the_slots_of_qubits_in_use`. Of 275 random circuits, none is more than 7% longer
than before requests were postponed, and 99% are within 2%.

**Cost.** The margin raises the error rate of a late Bell pair from 0.0016 to 0.0023. The return to the first schedule
holds for the whole circuit, whose remote preparations then run early.
