# `circuit.noise` added noise after `II`

**Found by** a tester (a model). `II` got `DEPOLARIZE2`, although the manual says that it has no effect.

**Cause.** Stim lists it as a unitary gate.

**Fix.** The noise models skip it, also for idle layers.

**Test.** `tests/circuit/test_noise_model.py`: `test_two_qubit_identity_adds_no_noise`.

**Cost.** Such circuits get another digest.
