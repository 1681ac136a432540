# Several slow configurations took every decoder node

**Found by** a tester (a model). Beside four `bposd` configurations, another user's sweep of 3 s did not end in 90 s.

**Cause.** Each slow program left a different eighth of the nodes free, and used those too once the others were blocked.

**Fix.** The eighth is the same for all programs. A program that is known to be slow never uses it. An unmeasured one may, and the
node is killed if it then blocks. The sweep now takes 7.8 s, against 3.8 s alone.

**Test.** `tests/gangs/test_gang_faults.py`: `test_several_slow_configurations_leave_a_node_to_others`.
