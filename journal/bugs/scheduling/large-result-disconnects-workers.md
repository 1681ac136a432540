# A large batch result disconnected its worker for ever

**Found by** a tester, which is a model. A circuit with 8,500,002 results and no observable stayed `running`, and closed a worker's session six times in 80 s.

**Cause.** A batch has 8 bytes for each result. A worker sent all pending reports as one message, which is limited to 64 MiB, as is a ledger entry. A lost session counts as no failure.

**Fix.** A compilation refuses over 6,000,000 counts, which is what an entry can hold in Base64. An executor checks each batch and plan again before it reports them.
Reports that exceed a message together are split. One batch is never split, since it must count whole or not at all.

**Cost.** Circuits with 6.0 to about 6.3 million results and no observable, which hosts could commit, are refused.

**Tests.** `tests/worker/test_compile_limits.py`, and `test_reports_that_exceed_a_message_together_are_split` in `tests/worker/test_connection.py`.
