# A postponed sweep's held batches blocked another user's equal configuration

**Found by** a tester (a model). Ada's sweep yielded to her more urgent one with a few batches in an open window. Grace's equal configuration needed those batches,
and stayed `running` for 5 minutes, without a `reason`.

**Cause.** A window closed only by its own configuration's state, or by age.

**Fix.** It also closes when an equal configuration has no batch left to start and needs one of its batches. So does a window that has not grown for 30 s, if its sweep
is out of its user's foreground or its worker has closed the programs. Grace's configuration now takes 4 s.

**Cost.** One more repeated batch for each such window.

**Tests.** `test_a_postponed_sweep_does_not_block_another_users_equal_one`, `test_a_growing_window_does_not_block_another_users_shorter_configuration` and
`test_a_restart_of_the_hosts_discards_no_batch_that_is_two_minutes_old`
