# Minutes of the cluster's work awaited audits

**Found by** a tester (a model) on 40 real workers. Hosts held 2.5 to 5 minutes of the cluster's work, and their restart lost it. After an election the amount grew for another 300 s.

**Cause.** Only its size and an age of 300 s closed a window of a running configuration, and a new leader counted that age from its own start.

**Fix.** A host states each hold's age, and windows close while the cluster holds over 70 s of its work. [held-shots.md](../../held-shots.md) has the options and costs.

**Tests.** `test_a_new_leader_keeps_the_age_of_a_window`, `test_a_new_leader_learns_the_age_of_a_hold` and `test_a_backlog_holds_under_90_seconds_of_work_and_repeats_few_batches`
