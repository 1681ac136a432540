# Killed processes failed an acknowledged configuration

**Found by** a model that read the documents against the brief. 40 SIGKILLs of a batch's nodes failed its configuration. So did 10
SIGKILLs or 3 SIGTERMs of its compilation.

**Cause.** Both limits ended in a verdict, although such signals say nothing about the configuration.

**Fix.** At the limit the lease is returned as a transient failure, so the work runs later or elsewhere. Three crashes (SIGSEGV,
SIGABRT, an exit) still fail it: a parent cannot tell a sent SIGSEGV from a plug-in's own, and that must end with a reason.

**Cost.** A compilation that the OOM killer always ends is retried until it is cancelled.

**Test.** `tests/gangs/test_gang_faults.py`: `test_killed_nodes_fail_no_configuration`, and
`test_a_configuration_whose_subprocess_keeps_being_killed_completes` in `tests/deployment/test_agent_faults.py`.
