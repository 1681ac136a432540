# The order of a circuit's checks was taken for its basis

**Found by** a tester (a model). Two Z memories with `basis_z` in their names were added as X plus Z, true bases named `d3_X` and `d3_Z` were not,
and `x_basis_x_echo` was added to `x_basis_z_echo`.

**Cause.** A qubit's Paulis were named by its first gate with each partner, although a reused ancilla has two. The operators then overruled the names.
An observable that begins with an `MPP` had no operator. Only the X circuit's name had to declare a basis.

**Fix.** Such qubits keep their own Paulis, marked as uncertain, which can only rule out a pair. No operator selects a letter that the name rules out.
Both names must declare their basis. Letting the names decide alone was rejected: it adds `x_checks_first` to `z_checks_first`.

**Test.** `tests/analysis/test_bases.py`: `test_the_order_of_the_checks_is_no_basis` and `test_both_names_must_declare_their_basis`.

**Cost.** True bases with names like `z_d3_bias_x` or `d3_x_noise` get a note instead of a sum.
