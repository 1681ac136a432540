# A repeated `cluster leave` deleted a member

**Found by** a tester (a model). Two simultaneous commands for `host-1` of two hosts both exited 0, and no ledger was left.

**Cause.** The second command took the outcome `duplicate` for success, and deleted whichever host was last by then.

**Fix.** The command chooses the name first, and works under the directory's lock. It records a confirmed removal as
`identity/NAME.leaving`, and only that file permits a deletion.

**Test.** `tests/deployment/test_data_directory.py`: `test_simultaneous_leaves_remove_one_host`.

**Cost.** Other commands for the directory wait for `leave`.

**Not changed.** On one machine, a second `leave` that starts after the first has finished removes the next host. That is the documented way to
shrink by two, and the command cannot tell it from a mistaken repetition. It loses no data, since the last host is never removed.
`--host` makes the command safe to repeat.
