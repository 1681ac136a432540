# An interrupted `cluster leave` could not be finished

**Found by** a tester (a model). After Ctrl-C, a repeated `leave` said "not a member", and each `up` failed after 120 s.

**Cause.** The removal had committed, but only the first command could delete the local files.

**Fix.** The removal of a local host also succeeds if the members refuse its certificate. Any later command completes a recorded
deletion, and `up` does not wait for the removed host. See also [its variants](killed-leave-blocks-start.md).

**Test.** `tests/deployment/test_killed_commands.py`: `test_killed_leave_is_finished_by_the_next_one`, and
`tests/deployment/test_data_directory.py`: `test_cluster_starts_with_a_host_whose_leave_was_interrupted`.

**Cost.** None.
