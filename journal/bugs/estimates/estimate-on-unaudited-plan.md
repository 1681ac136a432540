# An estimate of a cancelled configuration trusted a worker's plan

**Found by** a tester (a model), by reading. A worker planned a configuration with a wrong decoder model, the sweep was cancelled, and an estimate
was requested.

**Cause.** Only the audit of a batch verified a worker's plan, and a cancelled configuration has none. The planner used its cached model.
A host that could not build that model counted as unable to audit, so the worker audited its own runs.

**Fix.** Auditors and hosts verify such a plan before an estimate's run. If a host fails with it, a host plans again, and the committed shots run again.
A first version gave only the estimate a new plan, which then conflicted with the wrong counts.

**Test.** `test_an_estimate_does_not_use_the_wrong_plan_of_a_cancelled_configuration`.

**Cost.** One more build of the plan on each such machine. If a host fails such an estimate for another cause, its shots run again before it fails.

**Follow-up.** Another tester (a model) showed that a cancelled configuration without an estimate kept the counts of a plan that another sweep's
audit had rejected. It now runs again too: `test_a_rejected_plan_is_also_replaced_in_a_cancelled_configuration`. A missing decoder or too little
memory no longer blames the plan, which had left the estimate `refused`.
