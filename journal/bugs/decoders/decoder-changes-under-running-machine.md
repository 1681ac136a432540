# A decoder that changed under a running machine counted as its former version

**Found by** a model, which followed a tester's lead of two decoder versions in one configuration. On real processes, a plug-in was
replaced after the host's start. The host committed 2,000 shots under the former version.

**Cause.** An executor reads its decoders' versions at its start, but each node and subprocess imports a decoder at its first use.
After an upgrade, old and new nodes could decode one configuration, and an extra's counts were offered for reuse under the wrong version.

**Fix.** The executor reads the version from the disk before a lease and before it reports each result. After a change it returns the lease, and
the configuration's `reason` asks for a restart.

**Test.** `test_a_plugin_that_changes_under_a_running_cluster_commits_nothing`.

**Cost.** One read of the package's metadata for each result, and of a plug-in's Python files. Any edit of those files stops the plug-in
on that machine until its restart.

A [later fix](plugin-change-stops-machine.md) removed the need for a restart, and replaced the tests of that stop.
