# Generators for the codes that people study

Most studies began with a hand-written generator, and ours were scattered over the source and the benchmarks.

- **Lattice surgery** was written with `MPP` and phenomenological noise, and did not observe the merge's result. It now uses ancillas
  and the same round builder as the memories, so that it can alternate, and its third observable sees timelike errors.
- **Rounds.** `rounds` stays the length of each phase, which sets the timelike distance. Dividing by it would have made rates per
  round two or three times too high, so results count all phases.
- **The honeycomb torus** of the benchmarks needed a side that is a multiple of 3. A torus with a shift has 6d² qubits and circuit
  distance d for every d.
- **A wrong boundary.** The first version compared hexagons of all three colours with the preparation. A fault there flipped three
  detectors, `auto` chose `bp-ensemble`, and a distance-8 threshold run did not finish. With two colours, as in the bulk, it is matched.
- **Logical operators** by elimination take time quadratic in the qubits, so the toric, surface and color codes state theirs.
- **The color code** keeps one ancilla for each check, so hook errors leave a circuit distance of 2 and 3 at d = 3 and 5, as in Stim's.
- **SI1000 without `TICK`.** Starting a layer whenever a qubit repeats would make the noise depend on the order of the text. Each operation
  takes its earliest layer instead, and a qubit's idle layers are composed into one channel, so no line moves.
