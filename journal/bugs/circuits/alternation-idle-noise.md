# A reversed round left idle noise behind

**Found by** a tester (a model). Without `TICK`s, some files silently got another error model than with them, and others were
refused although their noise was unambiguous.

**Cause.** Only lines on the qubits of gates were attributed. The idle noise of the first or last layer was taken for that of the
reset or measurement. With or without `TICK`s, the noise of a round's start moved with the first layer if that had noise before
its gates.

**Fix.** Lines that cover the qubits that a layer leaves idle belong to it, if another layer has such lines on the same side. Of
180 generated files (3 codes, with gate, idle, flip and round noise on either side), 54 differed from their version with `TICK`s
and 52 were refused; in 0.3.0, 122 differed. Now all agree. 14 generator circuits keep their text.

**Test.** `tests/circuit/test_alternation.py`: `test_idle_noise_moves_with_its_layer`.

**Cost.** None.
