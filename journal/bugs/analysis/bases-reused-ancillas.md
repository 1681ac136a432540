# With reused ancillas, X plus Z added one basis twice and missed true pairs

**Found by** a tester (a model). Two Z memories in CZ gates, `first_x` and `first_z`, were added. `d3_X` and `d3_Z` were not, if a check's
ancilla also measured the logical operator.

**Cause.** A reused ancilla has two Paulis, so it cannot name a qubit's axes. The factor was then read before the qubit's first
two-qubit gate, which follows an H if the X checks come first. A readout through an ancilla caused that conflict in one basis only.

**Fix.** The gates of a final readout no longer count. If rotations separate a reused ancilla's gates, the supports of its checks name the axes.
In a self-dual code the supports coincide too, and the factor is read after the preparation, before a rotation that belongs to the first check.
Reading it at the reset was rejected: it misses bases that are prepared by `R` and `H`.

**Test.** `tests/analysis/test_bases.py`: `test_reused_ancillas_pair_exactly_the_different_bases`.

**Cost.** The operators of 54 rounds at distance 31 took 0.39 s of CPU instead of 0.10 s (one run each, under load).
