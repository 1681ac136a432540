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

## Decomposition

The two-qubit gates are not written by hand. A search over sequences of the nine controlled Paulis
finds the shortest whose remainder is a product of single-qubit gates, so signs come from Stim's
tableaus. The importers use the same search for gates that Stim does not name, such as ECR.
