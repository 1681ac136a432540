# The survivors of a mass loss only audited

**Found by** a tester (a model). After 36 of 40 real workers lost power, small sweeps took 86 to 357 s instead of 3.4, and the survivors ran out of memory.

**Cause.** A worker took one audit for each compile slot, and 8 more of users without one. Each could need 16 compilations, so a survivor could build about a hundred programs
at once. A small sweep's audit found all 12 slots taken, and joined hundreds of waiting windows.

**Fix.** Each program that an audit must build takes a slot. The 8 further slots are only for an audit that need not wait: a first result, a sweep of at most half
the size, a short audit beside long ones, or any beside another user's stalled one. The test also needs the rule that a sweep with little work left keeps its priority.

On the virtual backlog with the same loss, five small jobs took a median of 5.6 s instead of 95, and at most 7.7 s instead of 124. The survivors audited for 47% of the
next 230 s instead of 93%. That is one run each, with all scheduling changes of that time, and no real cluster has repeated it.

**Cost.** The lost workers' results are committed later, since their audits share the survivors with other work.

**Tests.** `test_a_small_sweep_waits_for_few_audits_of_lost_workers` and `test_a_survivor_builds_the_programs_of_one_audit_at_a_time`
