# What the importers keep, and how they read transpiled circuits

**Problem.** The importers recognised an operation by its matrix. Whatever has the identity matrix
vanished: stimcirq's detectors and observables, delays and barriers. Whatever is Clifford only with its
neighbours was refused, as were most spellings of a condition.

## Transpiled circuits

At levels 2 and 3 Qiskit resynthesizes each run of gates on two qubits, and merges single-qubit
rotations across runs. `python -m experiments.consolidated_blocks` transpiles 1,000 random circuits of
3 to 11 qubits, with measurements, resets and feedback, to seven gate sets, half of them on a line.

| Method | Circuits read |
|---|---|
| Gate by gate, as before | 14 |
| Qiskit's `Collect1qRuns`, `Collect2qBlocks` and `ConsolidateBlocks`, then each block's matrix | 132 |
| A residual for each qubit (`importers/rotations.py`) | 1,000, each with the original's outcomes |

The library's passes fail because a block is Clifford only up to rotations that belong to the next
block. Such a block is a product of one of 20 Clifford classes and two single-qubit unitaries, and that
factorization is unique up to single-qubit Cliffords. So the two unitaries can be carried forward until
they cancel. The same code reads Cirq's `optimize_for_target_gateset`. Its square-root-of-iSWAP output
failed at the tolerance of 1e-9, so residuals that have passed a two-qubit gate use 1e-6.

Qiskit deletes a Z rotation before a measurement, which leaves its inverse uncancelled. Dropping that is
exact. Dropping a T gate there would be too, but a user who wrote one expects it to matter, so it is
still refused. 154,772 transpiled gates take 4.4 s.

## Conditions

A table of spellings would never be complete. Every classical bit is instead a polynomial modulo 2 in
the records, and feedback is accepted if the sum of a qubit's consecutive conditions is linear. That also
covers parities, `switch`, variables, and teleportation written as `if (c == 1) z; if (c == 2) x; if (c == 3) y`.

Qiskit's `UnrollForLoops` cannot help with `q[i]`: its OpenQASM 3 importer fails before a circuit exists.
A subclass of the importer's visitor unrolls those loops.

## Waits

A wait is an instant identity gate on each qubit, and a row of a side table. A new operation kind would
have changed every kernel that walks operations.

## Audit of what was ignored

| Input | Now |
|---|---|
| `delay`, `barrier`, `WaitGate`, also inside gate definitions; a delay tag that passed through stimcirq | Simulated |
| The alignment of a `box`, and of a delay on several qubits | Simulated as barriers |
| Cirq's moments | `TICK`s |
| stimcirq's annotations and gates | Converted by their `_stim_conversion_` method |
| A user's instruction named `barrier`, `delay`, `global_phase` or `measure` | Expanded; it was matched by name |
| A delay in `dt`, a `box`'s duration or annotations, a conditional delay | Refused |
| A barrier tag that stimcirq has split into single qubits | Refused |
| Global phase, labels, other tags, layouts, `I_ERROR` | No physical effect |
| The classical bit that receives a result | Still ignored for the order of results, which is documented and which programs rely on |

stimcirq's own converter was not used for whole circuits: it knows gates by name, not by matrix, and
accepts fewer conditions.

## Vendor dialects

Braket writes OpenQASM 3 without an include, with its own gate names and with noise in pragmas. pytket's `hqslib1.inc`
dialect is version 2 with capital gate names and the conditions of version 3. Both get their gates as Qiskit objects, not as
definitions in text, so that `ZZ` or `ms` stays one two-qubit gate and costs one pair. Only names that the program applies are
defined, because `v` and `i` are common register and loop names.

Checked once against both SDKs' own matrices, for every gate at all multiples of pi/2: 553 Clifford programs gave the
SDK's tableau, and the 19 others were refused.

Cirq channels are now recognised by a diagonal process matrix. The earlier test, a mixture of Paulis, missed phase damping.
