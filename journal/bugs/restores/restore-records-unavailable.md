# The restore records could be locked for ever, or unwritable without notice

**Found by** a tester (a model), from the code.

**Cause.** Agents and commands shared one lock without a timeout, so a paused agent could block every restore and every start of a restored
cluster. An agent that could not write its revocations logged nothing, and the example service made only the data and cache directories writable.

**Fix.** Agents have their own lock. A command gives up after 30 s and names the file. Agents log a failed write. The example service has a
writable home outside the data directory; that change was not run under systemd.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`: `test_restore_names_a_lock_that_is_never_released`.
