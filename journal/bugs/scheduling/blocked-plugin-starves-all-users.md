# One user's blocked plug-in stopped all other users

**Found by** a model, with a simulated user whose decoder blocks everywhere. On 3 real cores, another user's rate fell to 0 and stayed there.

**Cause.** Blocked leases filled the machine without using CPU time, so their user stayed lowest and nobody could overload it. A plug-in that mostly sleeps was undercharged in the same way.
A decoder that had been measured as fast also kept the reserved decoder node.

**Fix.** Blocked leases count only against their own user and decoder. A plug-in's waits count as CPU time, in batches and in estimates. A step of 15 s vacates the reserved node.
The other user's rate was back after about 40 s.

**Tests.** `tests/scheduler/test_blocked_leases.py`, `test_a_fast_decoder_that_starts_to_hang_leaves_a_node_to_others`, `test_a_decoder_that_sleeps_is_not_a_straggler` and
`test_the_waits_of_an_estimate_are_charged_once_they_end`.

**Cost.** A result's `decoder_cpu_ns` includes those waits. After one step of 15 s, a configuration leaves an eighth of that machine's decoder nodes to others.
