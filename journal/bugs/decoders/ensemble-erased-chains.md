# `bp-ensemble` failed correctable shots of long chains with erasures

**Found.** By a tester (a model). A repetition code of 201 qubits with heralded erasures had 184 errors in 100,000
shots, where the exact rate is 4e-9.

**Cause.** Rematching uses the matcher's fixed weights, so it charged the full weight for each erased edge, and the
lighter side never won.

**Fix.** A shot with lowered weights gets a search for lighter logical errors under its own weights, on a forest of
shortest paths. It is exact on a chain, and a local search elsewhere: a repetition code of 101 qubits and two rounds
fell from 4 errors to 0 in 5,000 shots.

**Test.** `test_a_repetition_code_with_erasures_is_decoded_by_majority`.

**Cost.** Microseconds a shot before and after, single runs on a busy machine: surface codes with erasure 27 and 59
(distance 5), 266 and 314 (distance 9), 38 and 181 (distance 9, little erasure); transversal CNOT of distance 5, 36 and
144; color code of distance 7, 45 and 78. Their errors changed by at most 4.
