# A large QPU without links refused a feasible job

**Found.** By a tester (a model). 17 qubits were refused on QPUs of 50, 10 and 10 data qubits, of which only the last
two had a link.

**Cause.** The greedy choice of connected QPUs kept the large one alone, and one QPU does not count as a network.

**Fix.** QPUs without any route are left out first.

**Test.** `test_qpu_without_a_link_stays_empty_even_if_it_is_the_largest`.

**Cost.** None.
