# A replay refuted correct batches of another length

**Found by** a tester (a model). `samples` refuted a faulty worker's full batch, and another user's completed configuration with
`shots = 1000` ran again. In a recorded history, a cancelled sweep with such a configuration became `running`.

**Cause.** `refute_batch` compared digests by batch index. Configurations that differ only in `shots` share a reuse key, and their
short last batches have other digests.

**Fix.** Only batches of the replayed length are compared.

**Test.** `tests/ledger/test_audits.py`: `test_a_replay_refutes_no_batch_of_another_length`.

**Cost.** It changes how `RefuteBatch` applies, as part of ledger format 6.
