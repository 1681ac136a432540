# A host and a worker of one machine confirmed each other

**Found by** a tester (a model). With one faulty machine that ran both, 231 to 265 wrong errors were committed, and once both correct hosts were excluded.

**Cause.** A host's ID starts with that of its data directory, so the two looked like two machines.

**Fix.** Hosts with another hostname than the window's worker and voters come first. The tester proposed it.

**Cost.** None.

**Test.** `test_a_host_and_a_worker_of_one_machine_do_not_confirm_each_other`
