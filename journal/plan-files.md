# The plan file format

**Problem.** A saved partition does not reproduce a plan: at distance 13 on 8 QPUs, 1,280 ebits became
980. A plan file must replay exactly, apply to the other basis, and still be something that a person
can write.

| Option | Outcome |
|---|---|
| The stored plan's action array as JSON | Not built. Its positions index operations, which differ between X and Z memory and with the noise. |
| The router's input (each gate's QPU and copied operand), routed again when read | Not built. The router adds pairs and evictions silently when slots are short, so a file would not be "used unchanged", and its meaning would change with the router. |
| Gate entries that a plain interpreter expands, with explicit actions for the rest | Chosen. |

Actions are anchored to a gate's number, or to a qubit's last reset before a gate. Those are the only
positions at which the router acts. The interpreter never repairs a plan: a missing slot is an error
that names the entry. The writer removes from each gate's actions those that an entry implies and lists
the others, so it is exact without having to recognise every pattern.

A shared pair has a label, not a reference to its first gate, so that deleting one entry leaves the
others valid. An entry for a gate that an earlier edit has made local does nothing, for the same reason.

**Checks.** 400 random circuits on networks with at most two spare slots replayed with identical
actions and digests. Of 1,250 random edits of saved files, each either kept the input's distribution
on an ideal network or was refused by entry.

| Reference circuit, X, 40 QPUs | Entries | Explicit actions | Size | Write | Compile from the file |
|---|---|---|---|---|---|
| Default plan | 29,322 | 0 | 2.0 MB | 1.5 s | 2.2 s |
| `remote_gate = "state"` | 31,296 | 53,784 | 7.8 MB | 2.3 s | 3.7 s |

These are single runs in CPU seconds. Reading costs less than the search that it replaces, so the
interpreter is plain Python, which keeps its error messages simple.

## Other numbers of rounds

A saved plan is not periodic from its first round: qubits first drift to where they stay. Repeating the last round is wrong too, since
it closes copies that would serve the next one. The reader therefore replays the file, records the slots after each period, and repeats
the entries between the two most distant equal records. On 32 plans saved from 3 or 8 rounds (surface and toric codes, default and
`state`), 27 applied to 31 rounds, with ebits a round within 5% of the saved plan's. The other 5 were alternating plans of 3 rounds,
which hold no whole period after the first. They are refused with the remedy.
