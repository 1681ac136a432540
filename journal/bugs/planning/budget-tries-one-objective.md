# A budget was refused that another objective met

**Found by** a tester (a model). `max_ebits = 12` was refused with "13 ebits", while `objective = "duration"` found a plan of 11.

**Cause.** After a miss, the planner searched only for the quantity that the budget limits. Each search is a heuristic.

**Fix.** It then searches for the other one too.

**Test.** `test_budget_of_ebits_is_also_tried_with_the_shortest_plans`.

**Cost.** A refusal takes one more search. A budget that only an untried plan meets is still refused.
