# A batch that was dropped with its plan was never leased again

Suspected by a tester (a model), and reproduced on the real state machine and scheduler, not on processes.

Cause: discarding a plan drops the batches that are held for `max_errors`. The leader noticed a discard by
`batch_size = 0`. If it applied a delayed plan in the same step, as a new leader can, it kept its cursor beyond those batches.

Fix: a status counts its discarded plans, and the leader compares that.

Test: `test_batches_that_are_dropped_with_a_plan_are_leased_again`. Cost: none.
