# X plus Z added any two circuits of one basis whose gates differed

**Found by** testers (models), with `z_biased_x`, `low_noise_x` and `d3_noise_x`. An echo in one circuit was enough.

**Cause.** Unequal digests show different gates, not different bases. Each rule on names then moved the error to other names.

**Fix.** Two bases of a code have anticommuting logical operators, so each plan now has `logical_operators`. A pair needs that evidence, or a name that
declares the basis. Plain Pauli strings would not do: a Z memory and its copy with Hadamards on the data qubits would anticommute. So each qubit's
Paulis are named by its own two-qubit gates. The rules that let a digest overrule a name are gone.

**Test.** `tests/analysis/test_bases.py`: `test_circuits_with_other_gates_pair_only_in_different_bases`.

**Cost.** 0.17 s of CPU and under 400 bytes for a plan of 54 rounds at distance 31. Bases that this cannot show, such as those of circuits without
observables, need a name like `basis_x`. Results of 0.3.0 and earlier are still paired by name alone.
