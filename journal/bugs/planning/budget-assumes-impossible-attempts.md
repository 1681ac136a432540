# A fidelity budget that every pair met was refused

**Found** in [the physics check](../../physics-check-0.5.0.md), and shown by a tester (a model): a budget of 0.9744 was refused, although the worst of 200,000 pairs had 0.9764.

**Cause.** With `qpu.attempt_dephasing`, a stored pair was charged for attempts on every slot of both QPUs, at the fastest link's rate. The pair in question waited 19 ms, in which one attempt ended. It was charged for about 300.

**Fix.** The bound counts only attempts that can occur.

- The stored half occupies a communication qubit, so a QPU with one makes no attempt meanwhile.
- Other requests attempt only on as many slots as the plan's requests at that QPU need.
- A route's own attempts are those of the hop that a half waits for, at that hop's rate. Each segment therefore has its own rate, which the engine sums beside the age.

**Test.** `tests/physics/test_pair_limits.py`: `test_budget_that_every_pair_meets_is_accepted_with_attempt_dephasing` and `test_pair_on_the_only_communication_qubit_does_not_expire_for_attempts`.
`test_no_pair_is_below_the_budget_with_attempts_of_its_own_and_other_routes` compares the bound with the logged attempts on random lines. In 132 more, with purification and limits on attempts, the worst pair kept 3.5% of its allowance.

**Cost.** One more row for each hop of a route, which is touched only with attempt dephasing.

## Requests of one qubit

A second remote gate on the same qubits still got the budget refused. Without prefetching, a data qubit is the source of one unfinished request at a time, which already sizes the pools.
The bound now counts each other source once, and a pair's own source not at all. In 84 random sequential circuits with resets, no pair fell below its budget.

## Still open

Requests of other qubits are assumed to attempt whenever they could have a slot (the last case of `test_budget_that_every_pair_meets_is_accepted_beside_a_later_request`). The exact count is out of reach of this engine.
It runs requests in the policy's order, and a later request can attempt while an earlier pair is stored. That later request's times depend on whether the earlier pair expired, so the count and the decision
define each other, and only a simulation in the order of time resolves that. Any lower guess would use some pairs below the budget, which is a promise. A tighter safe bound would have to
exclude the requests that the task graph orders before or after each one. That helps sequential circuits, and not the rounds of a code, whose requests do overlap. It was not built.
