# `alternate_rounds` refused uniform depolarizing noise without `TICK`s

**Found by** a tester (a model), on a surface code with one `DEPOLARIZE1` strength for gates and idle qubits.

**Cause.** Stim fuses both lines into one on all qubits, which fits either side. The round's outer lines did not decide, since
the idle noise of `MR` precedes the first gates.

**Fix.** Of the outer lines' sides, those that idle noise shows in at least two gaps come first.

**Test.** `tests/circuit/test_alternation.py`: `test_uniform_depolarization_needs_no_ticks`.
