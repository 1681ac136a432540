# `up --hosts N` carried out a cancelled `leave`

**Found by** a tester (a model), after the fix for killed removals. A healthy host was deleted, and a cluster of one could never
grow.

**Cause.** A recorded request was finished without checking that the cluster had made it.

**Fix.** The request is forgotten if the host is still a member.

**Test.** `tests/deployment/test_data_directory.py`: `test_growth_does_not_carry_out_a_leave_that_sent_no_request`.
