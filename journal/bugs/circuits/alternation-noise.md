# Without TICKs, a reversed round gave noise to the wrong gate

**Found by** a review of the journal, which admitted the guess; a model wrote the cases.

**Cause.** A noise line went with the earlier gates unless its target groups were those of the later ones. So one-qubit noise before
a `CX` moved with the previous gate, and a line that served several layers moved with only one of them, to the wrong side of the others.
`si1000` idle noise was computed for the forward order, and then mirrored.

**Fix.** A line belongs to the gates whose qubits it has. Where that fits both sides or neither, the round's other lines with its
name decide, and if they disagree the circuit is refused with the line. Layers that share a line move together. Without `TICK`s,
`si1000` noise is added after the reversal. Generated circuits have `TICK`s, and 36 of them keep their text byte for byte.

**Test.** `tests/circuit/test_alternation.py`: `test_reversed_round`, `test_refusal_names_the_reason` and
`test_file_without_ticks_gets_the_noise_of_its_alternated_gates`.

**Cost.** A file without `TICK`s that has one kind of noise both before and after gates may now need them.
