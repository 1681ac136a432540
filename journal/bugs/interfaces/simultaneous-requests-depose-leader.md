# Simultaneous submissions deposed the leader

**Found by** a tester (a model), whose 40 users each submitted 300 configurations at once.

**Symptom.** There were 1 or 2 elections in 3 rounds, and a write to another host took up to 4.7 s.

**Cause.** Every limit was for one user. Bodies were parsed in the replica's thread pool, with the GIL.

**Fix.** All requests share a budget for each pass of the event loop, and all users share the slots for large submissions and the memory for uploads.
The same tester's leads are closed too: two users can no longer hold all slots for analyses, and unread files of the dashboard no longer give `/metrics` a 429.
See [the design and its cost](../../request-scheduling.md).

**Tests.** `tests/host/test_cooperation.py`, `test_few_large_submissions_of_all_users_run_at_once` and `test_uploads_beyond_the_memory_budget_wait_and_small_ones_pass`.
