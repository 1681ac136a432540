# Results of a discarded plan could count under the next one

**Found by** a model, which followed two testers' leads: a leader change during a discard, and two decoder versions in one
configuration. It was reproduced on the real gateway, session and state machine, not on processes.

**How it showed.** A host is cut off while a plan is discarded and made again. The new plan has the same programs, but another
decoder version, decoder model or stream key. The host's delayed batch then counted under the new plan. If the host applied both
entries in one step, it also kept the old plan in its cache, and ordered all further batches with it.

**Cause.** The ledger and the gateway identified a plan by its `program_digest` alone. An estimate's run with a plug-in had no
identity of its plan at all.

**Fix.** A result carries the configuration's `discard_count` at its lease, and the ledger drops it if that has changed. The
gateway compares the same count.

**Test.** `tests/scheduler/test_discarded_plans.py`.

**Cost.** Ledger format 6. Earlier entries lack the count, and apply as before.
