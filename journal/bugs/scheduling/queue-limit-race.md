# Concurrent submissions passed the queue limit and deposed the leader

**Found by** two testers (models). 32 sweeps at once left up to 159,928 queued configurations, and stopped other users' writes for
14 s.

**Cause.** The limit was checked before the append, and all bodies were parsed and applied at once.

**Fix.** The entry carries the limit, and the state machine enforces it. On each host, a user's reruns and submissions over 64 KiB
take turns.

**Test.** `tests/server/test_open_requests.py`: `test_concurrent_submissions_keep_the_queue_limit`, and
`tests/ledger/test_sweep_storage.py`: `test_the_queue_limit_holds_when_a_sweep_is_applied`.
