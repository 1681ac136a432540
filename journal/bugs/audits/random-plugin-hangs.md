# An undeclared random plug-in hung on three hosts

**Found by** a tester (a model). It stayed `running` with 0 shots, waiting for a third machine that had voted. The new audits of hosts caused it.

**Cause.** A disagreement among hosts waited whatever the number of votes.

**Fix.** Three results on three hosts fail the configuration, with the remedy. No single fault gives three. The tester proposed it.

**Cost.** None.

**Test.** `test_results_that_differ_on_three_hosts_fail_their_configuration_at_once`
