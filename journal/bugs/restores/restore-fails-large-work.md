# A restore failed work that needed a host that had not joined yet

**Found by** a tester (a model). A running configuration became `failed` after a restore whose first host had too little memory for
it.

**Cause.** The leader ends work that no host can run once no machine can join. It took the first host of a restored cluster for the
whole cluster. Replacing a host by `leave` and `join` had the same gap.

**Fix.** If the ledger has certificates of former hosts, work that was requested before the last change of members waits, with its
reason.

**Test.** `test_unsupported_work_waits_for_the_successor_of_a_lost_host`.

**Cost.** After a host has left for good, earlier work that only it could run waits until its owner cancels it.

A reviewing tester found that a later estimate request ended this protection for the sampling too. Each phase now has its own index.
