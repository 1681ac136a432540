# A lease failed if one member's plan was discarded before its start

**Found by** a tester (a model), as one `AssertionError` of `build_programs` in a host's log.

**Cause.** A configuration keeps its phase when its plan is discarded, and a starting lease checked only the phase. The whole lease
was returned, with its other members.

**Fix.** The lease leaves out a member that has no plan.

**Test.** `tests/scheduler/test_discarded_plans.py`: `test_a_lease_starts_without_a_member_whose_plan_was_discarded`.
