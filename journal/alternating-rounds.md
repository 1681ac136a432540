# Reversing every second round of any circuit

A generator that reversed every second round gave 8 to 17 times fewer errors at reference size. Users' files have no
marked rounds, and may be compiled to CZ with their Hadamards merged, so the rewrite has to work from the gates alone.

## Finding rounds

- Counting segments between measurements fails where X and Z checks are measured in turn: "every second segment" would always
  reverse the Z half and never the X half. A segment therefore repeats an earlier one if it entangles the same set of pairs.
- Flattening is the simplest way to handle `REPEAT`, but multiplies the text by the number of rounds. The body is instead rotated to
  end at a measurement, and doubled. A test shows that folded and flattened text give one circuit.

## Reversing one

| Option | Outcome |
|---|---|
| Reverse the two-qubit layers only | Wrong for CZ circuits, whose Hadamards lie between the layers. Not built. |
| Invert the whole round | Right where the round is its own inverse. Wrong for `color_code:memory_xyz`, which cycles the data basis, and for a last round with the readout's basis change merged in. Kept as the second candidate, for gates such as `SQRT_XX`. |
| Mirror the core, and decide for each qubit whether its edge gates stay, change sides or need a basis change | Chosen. It keeps the noise of resets and measurements in place. |

Every candidate is proved with a Stim tableau, so a wrong guess about the structure ends in a refusal, not in another circuit.
Which gate a noise line belongs to cannot be proved. Without `TICK`s, it is decided by the line's qubits and kind. The test strips
the noise from a reversed CZ circuit, adds it again by the model, and compares the two error models.

## Cost

CPU time for 54 rounds: 0.24 s at distance 31. At distance 101, `Circuit.to_tableau` took 12.4 s in all, and a
`TableauSimulator` 2.6 s, because it needs no inversion. The first version refused every surface code above distance 2:
`to_pauli_string` of Stim 1.16 rejected an identity tableau of 17 qubits that the simulator had grown, also after `set_num_qubits`.

## Two later corrections

- Stim writes `before_round_data_depolarization` in the first gate layer. In a repetition code that is a `CX` layer, so the
  noise moved with it into the middle of each reversed round. Noise of a kind that precedes no other layer now stays in front.
- A plan file was extended only by a run of rounds that returns every qubit and copy to its slot. Of 25 default plans of 3 to 9 rounds at
  distances 5 to 9, with and without alternation, 8 had none, because annealing treats each round separately. Letting the run start
  at any gate would have left 2. Restarting from the placement extends all 25, with at most 8% more ebits per round than the saved plan.
