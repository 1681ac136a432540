# A list of sweeps showed a state that never existed

**Found by** a tester (a model), in about 1 of 300 lists of 3,000 sweeps.

**Symptom.** A list had a sweep's cancellation, but not the replacement that had been acknowledged before it.

**Cause.** The IDs were selected at one position, and the rows read after awaits. Merges and fits read their sweeps one after another too.

**Fix.** While a list is open, the table keeps the earlier row of each sweep that changes. Merges and fits collect the rows of all their sweeps in one read, as a single sweep's results already did.

**Tests.** `test_a_list_shows_one_ledger_position` and `test_results_of_several_sweeps_show_one_position`.

**Cost.** One dictionary entry for each sweep that changes during a list.
