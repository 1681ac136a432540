# A keyword of `Sweep` kept the table that it replaced

**Found by** a tester (a model). Unlike in 0.3.0, `sweep={}` cleared nothing, `circuit=other` kept the former circuit's noise and
name, and `vary_key` refused the index -1.

**Cause.** Merging keyword tables key by key had no exception, and `vary_key` shared the index check of `plan`.

**Fix.** An empty table, or another circuit, replaces the whole table. A negative index counts from the end.

**Test.** `tests/client/test_sweep.py`: `test_an_empty_keyword_table_clears_the_table`,
`test_another_circuit_has_no_option_of_the_former` and `test_vary_key_counts_a_negative_index_from_the_end`.

**Cost.** None.
