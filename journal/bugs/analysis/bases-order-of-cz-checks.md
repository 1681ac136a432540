# The order of checks in CZ gates was taken for the basis

**Found by** a tester (a model). Two Z memories with reused ancillas, `steane_x_checks_first` and `steane_z_checks_first`, were added as X plus Z.

**Cause.** An uncertain factor is read before the qubit's first two-qubit gate, which follows an H in only one of the circuits. The operators anticommuted.

**Fix.** Uncertain operators do not confirm a letter that a word follows. They still confirm `d3_X` and `d3_Z`.

**Test.** `tests/analysis/test_bases.py`: `test_uncertain_operators_do_not_confirm_a_letter_before_a_word`.

**Cost.** True bases with uncertain operators and names like `x_steane` get a note instead of a sum.
