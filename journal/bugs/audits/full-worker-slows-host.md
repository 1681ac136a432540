# A worker with a full disk slowed the only host tenfold

**Found by** a tester (a model). Eight of 24 tiny configurations took 91 s, for 13 s in all in 0.5.0. The new audits of hosts caused it.

**Cause.** Each configuration waited 15 s for the same failing auditor.

**Fix.** The sweep remembers an auditor's lasting failures. The tester proposed it.

**Cost.** None.

**Test.** `test_a_host_waits_for_a_failing_auditor_only_once_in_a_sweep`
