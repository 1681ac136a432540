# `cluster down` could log a failure of the agent

**Found by** a tester (a model), once on a loaded machine, and in 6 of 6 stops with the agent paused for 1.2 s.

**Cause.** The watchdog closes the heartbeat pipe before it signals the agent, whose next heartbeat raised `BrokenPipeError`.

**Fix.** A heartbeat ignores a closed pipe. An agent whose watchdog has died exits by another rule.

**Test.** `test_agent_outlives_the_pipe_of_a_stopping_watchdog`.
