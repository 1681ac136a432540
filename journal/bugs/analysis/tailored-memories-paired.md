# Two Z memories that differ in one gate were added as X plus Z

**Found by** a tester (a model). `z_d3_x_noise` and `z_d3_z_noise`, the second with an echo, got an X plus Z row.

**Cause.** Different noiseless digests made the only varying letter the basis, whatever the name said about it.

**Fix.** The digests do not overrule a name that ends in `x_noise`, or that has a likelier basis letter apart from the noise word.
Such rows are reported as ambiguous. The cost: true bases with such names need `basis` or `memory` before the letter.
[A later fix](bases-need-anticommuting-observables.md) replaced this rule and its test.

**Test.** `tests/analysis/test_bases.py`: `test_memories_of_one_basis_that_differ_in_an_echo_are_not_paired`.
