# Unused QPUs and links changed what `min_pair_fidelity` did

**Found.** By a tester, a model. `attempt_dephasing` on two empty QPUs raised the expired pairs from 0.05 to 20.8 a shot. A `deadline` on an unused link refused the budget.

**Cause.** A pair's greatest age came from the two worst QPUs of the network, and from the fastest link at each, used or not. The check for erasures read all links.

**Fix.** The age is computed for each link from its own ends and the plan's links. Only the plan's links are checked.
For the planner and the route search, a link that can erase has fidelity 0.25 under the budget, so they avoid it.

**Cost.** A budget that fails on every link is refused only after the search.

**Test.** `test_age_limit_depends_only_on_the_qpus_and_links_in_use` and `test_budget_refuses_only_erasures_on_the_links_in_use`.

**Still open.** The bound assumes attempts on all slots of those QPUs, so it can refuse a route whose pairs all meet the budget. The true count depends on later requests,
which no decision may use. Counting only a route's own attempts exactly would help only plans with one request at a time, and was not built.
