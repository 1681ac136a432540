# Hosts listed sweeps in different orders

**Found by** a tester (a model). After one host's restart, paging over two hosts missed 13 of 60 sweeps.

**Cause.** Sweeps of one record were listed in the order of their entries, but by ID after a load.

**Fix.** Both paths order them by ID.

**Test.** `tests/ledger/test_sweep_storage.py`: `test_sweeps_of_one_record_are_listed_in_the_same_order_after_a_reload`.
