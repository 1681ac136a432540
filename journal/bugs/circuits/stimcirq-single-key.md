# stimcirq's `single_measure_key` reordered results

**Found by** a tester (a model). `1000` became `0010`.

**Cause.** stimcirq still numbers the keys in loops, counting only their records, and the importer then sorted by key.

**Fix.** The importer recognizes that numbering too.

**Cost.** None.

**Test.** `test_stimcirq_circuit_with_a_single_key_keeps_the_order_of_its_source`
