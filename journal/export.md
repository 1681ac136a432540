# Exporting the distributed circuit

## Problem

The export is both the oracle for the engine and the input on which sinter is benchmarked. It must
be exact, and must not handicap Stim. The reference circuit on 48 QPUs has 1.6 million operations.

## Design

Each operation becomes up to three indices into a table of distinct tokens, and one `join` writes
the text: 0.8 to 1.3 s for 34 MB. A header equal to its predecessor is dropped, which merges lines.
Each channel gets the cheapest instruction that expresses it exactly.

Noise on a root must also reach its cat copies. Rewriting the channel as a chain of `E` and
`ELSE_CORRELATED_ERROR` would change its arguments, lose heralds and disturb a chain of the input.
The export surrounds the unchanged channel with two noiseless controlled gates instead.

## Rejected: grouping equal instructions

Waiting noise precedes each operation, so the text has 1.2 million instructions. The guess was that
this is why Stim takes 300 us or more a shot on it. Commit b00100f moved each operation to the
earliest line of its instruction that its dependencies allow.

| | Instructions | Text | Export, s | Stim, us a shot (1,024 shots, alternating runs) |
|---|---|---|---|---|
| Input order | 1,216,970 | 34 MB | 0.75, 1.02, 1.32 | 429, 275, 468, 354 |
| Grouped | 732,031 | 24 MB | 1.23, 1.67 | 376, 417, 339, 419 |

On a loaded machine no gain was visible: 270,000 lines of waiting noise remain either way. Sampling is
also small beside PyMatching's milliseconds a shot. The pass was removed.

## Coordinates and tags

The array form has no field for them, and only exports need them. So an export scans the input again.
Input operations keep their order through the protocols, so the i-th operation that no protocol or wait
added has the tag of the input's i-th. Feedback is repeated on cat copies without a flag, and so loses
its tag. The test gives every line its own tag, and compares Stim's two error models fault by fault.

Stim 1.16's `get_final_qubit_coordinates` appends a second `QUBIT_COORDS` of a qubit to the first. The
export keeps the last one alone.
