# The leader kept every configuration that a worker had audited

**Found by** a model that wrote the tests of the open bugs in audits. After 20 completed configurations, the leader still had 20 `Work` objects.

**Cause.** The end of a configuration was applied to the machines that held it for sampling. An auditor has it open without holding it.

**Fix.** A work lists every session that has opened it, and leaves them all when it ends.

**Test.** `test_the_leader_frees_the_works_of_completed_configurations`
