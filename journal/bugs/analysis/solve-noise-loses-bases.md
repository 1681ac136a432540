# `solve` along `circuit.noise` did not pair circuit files by their content

**Found by** a tester (a model). `no_noise_X` and `no_noise_Z` each got a solution, although `run` pairs them.

**Cause.** The varied noise changes each text's digest, and `solve` looked those digests up among the original texts.

**Fix.** It reads the varied sweep's texts. `logical_operators` now also covers qubits with only Pauli gates, as in that one-qubit memory.

**Test.** `tests/cli/test_solve.py`: `test_bases_are_paired_when_the_varied_key_changes_their_text`.

**Cost.** None measured.
