# Named partitions ignored the sizes of QPUs

**Found.** By a tester, a model. With `data_qubits = [20, 20, 20, 50]` and `max_imbalance = inf`, 49 qubits used three
QPUs. With a finite value, small QPUs stayed empty.

**Cause.** Loads were filled in index order, and rounded shares could be 0.

**Fix.** Loads cover exactly the QPUs that the partitioner would get, and each of those has a qubit.

**Test.** `test_named_partition_uses_the_fewest_or_all_of_unequal_qpus`.

**Cost.** None.
