# X plus Z added two Z memories, and silently left true pairs out

**Found by** a tester (a model). `z_memory_x_noise` was added to `z_memory_z_noise`. `d3_x_noise_0.003` and `d3_z_noise_0.003` had no pair and no
note, so `solve` asked for a fidelity of 0.937 where X plus Z needs 0.958.

**Cause.** Names alone decided what a letter is, and no rule on names is right for all of them: `low_noise_x` may name the basis or the noise.

**Fix.** Each plan has `noiseless_digest`, a hash of the circuit's gates and observables, and `solve` computes it from the files. A letter that
leaves it unchanged is no basis. If the last letter alone varies and changes it, it is the basis, unless another is named as such. Names decide the
rest, and for results without the digest. A possible pair that is left out gets a note, in `solve` too.

**Test.** `tests/analysis/test_bases.py`: `test_circuit_files_pair_by_name` and `test_content_of_the_circuits_decides_what_a_letter_is`;
`tests/cli/test_solve.py`: `test_circuit_files_are_paired_or_the_reason_is_given`.

**Cost.** One pass over the circuit for each plan. The digest shows that two circuits differ in their gates, not that they are bases of one code.
