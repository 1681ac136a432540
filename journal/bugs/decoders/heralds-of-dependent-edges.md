# `auto` lost the exclusion in heralds of "X or Z"

**Found by** a tester (a model): on the five-qubit code with `HERALDED_PAULI_CHANNEL_1(0, 0.15, 0, 0.45)`, `auto` had many times the errors of `bp-ensemble`. With a flag qubit instead of the channel, it had 841 for 31.

**Cause.** Three.

1. `auto` judged one heralded fault at a time. The matcher takes a herald's edges for independent, which shows only with several heralds in a shot.
2. On a larger model, the ensemble decodes each basis in turn, and a herald's faults imply nothing between those sectors.
3. With equally likely X and Z, no target has a majority, so the ensemble moved nothing out of the model and saw an erasure.

**Fix.** A flip is uncertain if it differs from the herald's likeliest case, which turns "X or Z" into "I or Y". If most uncertain flips come with a given other edge in over 4/7 of their cases,
`auto` takes the ensemble, which then decodes the model whole. That is the existing limit of 40% Y errors, and an erasure has 1/2. The rule reads the error model, so it covers flags, and it replaces
the count of heralded Y errors. The ensemble also moves the likeliest case out when the empty majority is rare.

The first attempt only switched the decoder. That fixed the test, and made a distance-7 memory worse. Errors in 6,000 shots of 3 rounds, with gate noise of 0.001 or 0.002:

| Distance, weights of I, X, Y, Z | `matching-correlated` | Ensemble by sectors | Whole | Whole, with the third fix |
|---|---|---|---|---|
| 5; 0, 1, 0, 3 | 113 | 143 | 40 | |
| 7; 0, 1, 0, 3 | 31 | 52 | 5 | |
| 7; 1, 0, 1, 0 | 11 | 16 | 4 | |
| 7; 0, 1, 0, 1 | 75 | 73 | 73 | 15 |
| 5; 0.5, 1, 0.5, 3 | 159 | 172 | | 105 |
| 5; 1, 2, 1, 2 | 163 | 168 | | 167 |
| 5; 1, 1, 0, 1 (stays with the matcher) | 85 | 88 | | 87 |

**Cost.** Such circuits decode 2 to 50 times more slowly, also near the limit, where nothing is gained. Judging a circuit with heralds builds one more error model.

**Test.** `tests/decoding/test_heralded_faults.py`: `test_auto_corrects_several_heralds_of_x_or_z` and `test_auto_uses_both_bases_of_a_herald_under_circuit_noise`.
