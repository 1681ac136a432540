# Nothing restarted an agent that hung

**Found by** a model's review of the documented limits. A tester (a model) reproduced it with a paused agent.

**Cause.** The watchdog waited only for exits.

**Fix.** The agent's event loop writes a heartbeat to a pipe. The watchdog kills it after 60 s without one, less its waits for a
core or a disk. Each hang within an hour doubles the timeout, so that a long but finite step ends.

**Test.** `tests/deployment/test_hung_agent.py`: `test_paused_agent_is_replaced`, and `tests/deployment/test_hung_agent.py`:
`test_waiting_for_a_core_is_no_hang`.

**Cost.** An agent that a debugger pauses for 60 s is killed too.
