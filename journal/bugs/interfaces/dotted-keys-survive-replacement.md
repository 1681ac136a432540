# An empty table or another circuit kept the dotted keys of `settings`

**Found by** a tester (a model). `Sweep({"link.fidelity": 0.9, ...}, link={})` kept 0.9, and `circuit=other` kept `"circuit.noise"`. Nested tables were replaced.

**Cause.** Only equal top-level keys were compared.

**Fix.** A table's keys are also those that start with its name and a dot.

**Test.** `test_a_table_is_replaced_in_either_spelling`.

**Cost.** None.
