# A later sweep's programs kept out one with priority

**Found by** a tester, which is a model. Among 11 users on one machine, one user's new sweep with priority 10 stayed `queued` until her family of 12 long configurations ended.

**Cause.** She held her share of the machine's programs, so she got no compilation. A limit by disk space would have made that far more common.

**Fix.** For a user's foreground sweeps, only their own programs count against the share. The executor closes the least recently used ones if it needs the space.

**Still open.** The later sweep still gets leases while the new one compiles. In the tester's case that was 17 million shots beside the new sweep's 13 million.

**Cost.** The later sweep may have to build its programs again.

**Test.** `test_a_later_sweeps_programs_do_not_keep_out_one_with_priority` in `tests/scheduler/test_program_limit.py`.
