# Parsing Stim text

## Problem

Every configuration parses its circuit, and the largest input is 2,000,000 two-qubit gates as flat
text. Errors must name their line, probabilities must keep full precision, and oversized input must
be refused before it is expanded. Timings below are from a 32-core machine under other load (load
average 15 to 35), so they are pessimistic.

## Options

| Option | Result |
|---|---|
| Walk `stim.Circuit` objects | 1.4 to 1.9 s only to read the targets of the flattened reference circuit. No line numbers. |
| Scan `str(stim.Circuit(text))` | Not built: it rounds probabilities to six digits. |
| A Numba scanner | Not built: clients validate circuits too, and would pay its compilation. |
| Stim checks syntax, a regular expression splits lines, NumPy reads targets (chosen) | 0.64 to 0.68 s for the whole parse of that flat text. |

Translation runs once per gate type on the folded text, with relative record indices. Blocks are
then expanded by tiling one index array, and records are numbered by `searchsorted`.

| Input | Seconds |
|---|---|
| Reference circuit, folded: validate / parse | 0.03 to 0.05 / 0.07 to 0.16 |
| 19,999 qubits, 2,019,600 gates, folded | 1.5 to 2.1 |
| The same as flat text (77 MB, 510,000 lines) | 5.7 to 8.2 |
| 2,000,000 gates, one line for each gate and each channel | 13.5 |

## What failed

- **Stim's parser is not safe on any text.** The test that mutates valid circuits grew to 92 GB:
  `stim.Circuit("H[a 0")`, an unclosed tag with no final line end, allocates until memory runs out
  and then crashes. The scanner always appends a line end, and nothing else gives user text to Stim.
- Removing a tag before the syntax check turned `H[1][2] 0` into the valid `H[2] 0`. The line pattern
  now accepts a name only with at most one tag.
- `findall` made a tuple per line, and transposing them was the largest cost in a profile. `split`
  returns a flat list of strings. With that change alone, the last two rows above went from 10.0 to
  11.3 s and 23 s to their present values; the load differed between the runs.
- Counting targets during the scan would refuse an oversized flat text only after scanning most of
  it. A first pass that only counts numbers refuses 204 MB in 0.9 s under a 1 GiB address limit.

## Refusing oversized text

Refusals took up to 3.5 s, and one emoji in 250 MB raised `MemoryError` under a 1 GiB limit. Even
`T 0` took 1.2 to 1.9 s. All times are from two cores of a machine with a load average of 25 to 65.

| Change | Gain |
|---|---|
| `anticommute` left `gates.py`, so parsing no longer imports Numba | 0.5 s of every command that reads a sweep |
| Text stays UTF-8 bytes from the file to the compile worker, and is decoded by chunks | A 250 MB text with an emoji takes 250 MB, not 1 GB |
| One pass of bit sets counts words and multiplies blocks before any line is parsed | A block that is too large at the end of 245 MB is found in about 2 s, not after the whole scan |
| Used qubits are counted after each chunk, and at most 200,000 may be named | 8,000,000 qubits: 0.9 s. 2,000,000 `QUBIT_COORDS`: 2.9 to 1.5 s |
| OpenQASM is measured before Qiskit is imported, by patterns with a fixed prefix | 1.9 to 0.6 s |

The pass masks comments, tags and arguments by adding a span's start bit to the run of bits that it
may cross. The first version used Python integers, whose carry is free: `int.from_bytes` and the
operators took 0.5 of its 0.85 s on 245 MB. It now uses uint64 arrays, with the carry between elements
from `maximum.accumulate`. A Numba state machine was not built, because importing Numba costs as much
as the pass.

Three alternating runs of `benchmarks/inputs/oversized_input.py`, in seconds for the command line:

| Case | Before | After |
|---|---|---|
| `block.stim` | 1.36, 1.44, 1.14 | 0.75, 0.63, 0.70 |
| `lines.stim` | 2.59, 2.74, 2.40 | 1.08, 0.92, 1.04 |
| `targets.stim` | 2.27, 2.94, 3.24 | 1.45, 1.88, 1.44 |
| `coordinates.stim` | 3.50, 3.03, 2.46 | 1.60, 1.72, 1.03 |
| `loop.qasm` | 2.09, 1.85, 1.97 | 0.59, 0.53, 0.57 |
| `crlf_targets.stim` | `MemoryError` | 1.65, 1.96, 1.97 |

What failed, and what is left above 2 s:

- Removing 11,000,000 OpenQASM comments with `re.sub` ran out of memory. Semicolons are now counted first.
- `tomllib` needs 1.2 s for 500,000 values. The compiled `tomli` needed 1.0 s, so it was not adopted.
- Replacing 15,000,000 CRLF line ends takes 0.65 s.
- An HTTP body is copied six times on its way to a worker, and Pydantic unescapes 240 MB in 0.9 s.

## OpenQASM 3

Qiskit's reference parser took 217 s for 41,000 statements, mostly in ANTLR's full-context prediction.
Its native parser took 0.6 s, but rejects `reset` and `pi/2`, accepts `cx q[0], q[0]`, prints its errors
and panics on `barrier;`. A program is now respelled for the version 2 parser, which takes 2.4 s with
Python's start. If that parser rejects it, the reference parser reads it and describes any error.

## Decomposition

The two-qubit gates are not written by hand. A search over sequences of the nine controlled Paulis
finds the shortest whose remainder is a product of single-qubit gates, so signs come from Stim's
tableaus. The importers use the same search for gates that Stim does not name, such as ECR.
