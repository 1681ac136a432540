# `impossible_fraction` ignored the hardware's heralds

**Found.** By a tester, a model. With `erasure_probability = 0.2` it was 0.0996, where `HERALDED_ERASE` gave 0.2.

**Cause.** The checks came from the input circuit alone. **Fix.** Each herald of the hardware is one more check.

**Cost.** One parity a herald, in circuits without observables. **Test.** `test_shot_with_a_herald_of_the_hardware_is_impossible`.
