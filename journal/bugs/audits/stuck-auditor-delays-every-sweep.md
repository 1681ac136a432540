# A stuck auditor delayed every sweep

**Found by** a model that blocked a plug-in on one of two workers, with hosts of `--cores 0`. Each new sweep took 125 s instead of 9 s, with no reason.
A worker that looped for ever held results for over 150 s.

**Cause.** A slow audit was repeated only on a computing machine, and the only other one had produced the result. So only the timeouts of 2 and 8 minutes ended it, once for each sweep.

**Fix.** A host that does not compute is the second auditor if no other machine can be: after 30 s, or at once if the first auditor has just been slow.
The first sweep then took 49 s, and the next 20 s.

**Cost.** Such hosts of a cluster with two workers also repeat some audits that only wait on a busy worker.

**Test.** `tests/scheduler/test_slow_audits.py`: `test_a_host_without_cores_repeats_the_stuck_audit_of_the_only_other_worker`.
