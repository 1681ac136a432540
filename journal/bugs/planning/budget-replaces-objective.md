# A budget replaced the objective

**Found by** a tester (a model). At distance 15 on ten QPUs, `max_duration = 2.3` gave 516 errors, although `remote_gate = "gate"` met it with 5.
The result still said `accuracy`.

**Cause.** Annealing did not know the budget. Once the few finalists missed it, the planner took the plan of `duration` or `ebits`.

**Fix.** The first search ignores the limits, so a budget that its plan meets changes nothing. Otherwise, further searches multiply the objective by
`1 + (value / limit) ** n`, for n = 32 and 128, with all protocols and with gate teleportation alone. The price thus finds its own level in one search,
where a fixed price would need a bisection. The old fallback comes last, and `plan.objective` names it.

A pilot of the last 8 rounds overstates a duration by about 2%, so a finalist within 3% of a limit gets the whole circuit's check.

These are predicted X plus Z rates of that circuit. The plan of `duration` takes 1.715 s, and has 1.1e-2.

| `max_duration` | Duration | Rate | CPU seconds for both bases |
|---|---|---|---|
| None | 2.505 s | 4.0e-5 | 6 |
| 2.387 s | 2.194 s | 4.7e-5 | 19 |
| 2.189 s | 2.080 s | 8.4e-5 | 18 |
| 1.952 s | 1.925 s | 3.5e-4 | 22 |
| 1.794 s | 1.785 s | 3.7e-3 | 21 |

**Test.** `tests/planner/test_applied_objective.py`.

**Cost.** A budget that the best plan misses takes seven searches instead of one to three. A refusal takes two if the cheapest plan is
1.5 times above the limit, and otherwise thirteen. The times above are of four searches, since the others were cached.
