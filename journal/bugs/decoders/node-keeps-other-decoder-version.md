# A node decoded with another version than its executor's

**Found by** a tester (a model), in three forms, each after a plug-in's upgrade.

- One host of a local cluster restarted, and decoded on the other hosts' old nodes. One configuration mixed both versions.
- The upgrade was rolled back after a node had imported it. A sweep then had 200 errors in 200 shots instead of 0.
- A worker that was not restarted still planned configurations under its former version, and they waited for it without limit.

**Cause.** Only the executor checked the version, against the disk's current one, and only around batches. But a node keeps what it has
imported, and serves all hosts of its machine. The scheduler counted a worker that could only fail as able to run the plan.

**Fix.** A node records each decoder's version before it imports it, and decodes only for plans of that version. An executor remembers a
change, checks before planning, and runs no plan of another version. The scheduler treats a worker that reports a change as one without the
decoder. A machine's versions are those of a host that is still connected.

**Tests.** `test_a_node_decodes_only_with_the_version_that_it_has_imported`, `test_a_plugin_that_changes_under_a_running_cluster_commits_nothing`,
`test_a_worker_with_a_changed_decoder_does_not_block_its_plans_replacement` and
`test_a_machine_has_the_new_decoder_version_after_its_hosts_restart_in_turn`.

**Cost.** The node protocol is 5. A node reads the versions whenever it loads a program with an optional decoder. A rollback needs a restart too.

A [later fix](plugin-change-stops-machine.md) removed the need for a restart, and replaced the tests of that stop.
