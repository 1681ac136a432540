# The tests' compilation barrier blocked replays

**Found by** CI. Two tests of `tests/deployment/test_agent_faults.py` timed out. The product was not at fault.

**Cause.** The barrier blocked every `open` of `manifest.json`, which a replay now reads. So it blocked the replay that
`test_a_replay_passes_another_users_queued_replays` expects to pass. That failure left 60 replays queued for the barrier of
`test_cancelling_ends_a_compilation`, which takes the blocked process for its compilation.

**Fix.** The barrier blocks only the creation of the file. No assertion or timeout changed.

**Test.** Those two tests.
