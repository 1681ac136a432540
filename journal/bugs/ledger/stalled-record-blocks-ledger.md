# Revocations with a stalled record blocked the ledger

**Found by** a tester (a model). While a paused process held `revocations.lock`, 34 revocations and the next unrelated write got status 503.

**Cause.** Each [write before the reply](../restores/revocations-lost-in-a-crash.md) outlived its 1 s timeout in a thread of the event loop's
default executor. The ledger writes through that executor too, and found no free thread.

**Fix.** These writes have their own executor with one thread. The timeout cancels a queued write, and `export_revocations` records its tokens later.

**Test.** `tests/deployment/test_revocation_records.py`: `test_locked_revocation_record_does_not_block_the_ledger`.

**Cost.** One more thread in a host that has served a revocation. While the record stalls, each revocation still takes 1 s.
