# Three tests depended on timing

**Found by** models that read the tests, and by runs under load.

**Cause.** One had to catch a decoder node while it ran. One required that a reply arrive before 50 of 60 others did. One
cancelled a sweep that its twin might already have outrun.

**Fix.** Each now forces its state. The decoder is paused before its machine, the only one not drained, gets a batch. The 60
replays wait at the compilation barrier, so none may have been answered. The twin waits at the last-batch barrier.

**Test.** `test_machines_join_over_https_and_share_a_sweep`, and in `tests/deployment/test_agent_faults.py`
`test_a_replay_passes_another_users_queued_replays` and `test_cancelling_a_sweep_spares_an_identical_one`.

`test_leader_drains_and_leaves_but_no_change_gives_up_the_majority` is unchanged, and its cause was not found. Since the rewrite of
`change_member` it has passed 30 of 30 runs at a load average of 30 to 75 on 32 cores.
