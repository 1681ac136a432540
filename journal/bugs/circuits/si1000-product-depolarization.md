# `si1000` depolarized `MPP X0*X1` twice as much as `MXX 0 1`

**Found by** a tester (a model). A honeycomb circuit written with `MPP` had 3,349 errors instead of 2,570.

**Cause.** The channel depended on the instruction's name, not on the product's weight.

**Fix.** A product on two qubits gets `DEPOLARIZE2`. Other weights keep one channel for each qubit, which the manual now states.

**Test.** `test_si1000_depolarizes_a_two_qubit_product_like_a_pair_measurement`.

**Cost.** Such circuits get another digest.
