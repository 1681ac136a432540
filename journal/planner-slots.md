# Free slots, gate order and annealed cuts

The sections up to "Open" date from commit 07e0bb3, and "The port" says what holds under exact timing.
Figures are values of the objective on the reference circuit unless called sampled, from a loaded machine.
A mean is geometric, over annealing seeds and orders of Mt-KaHyPar's input. One plan scatters by about 15%.

## Problem

`graph` with `state` on 40 QPUs had 10 times the errors of 0.2.0. Ten shuffles spanned 1.60 times, `ebits` missed its target,
and alternating rounds met theirs without margin.

## Why `graph` got worse

Six numberings of the qubits gave unrefined state plans from 7.0e-6 to 2.9e-5 on 40 QPUs. That of 0.2.0 happened to be the best.
Mt-KaHyPar fills a third of the QPUs completely, and moves to those wait for each other. Means of four plans:

| Cut | State, 40 QPUs | State, 46 | Gate, 40 | Gate, 64 |
|---|---|---|---|---|
| That of 0.2.0 (one plan) | 5.0e-6 | 5.1e-7 | 2.5e-7 | 1.13e-6 |
| Mt-KaHyPar's | 1.6e-5 | 9.9e-7 | 3.3e-7 | 1.14e-6 |
| Annealed for fewer remote gates | 3.0e-5 | 8.2e-7 | 2.7e-7 | 9.5e-7 |
| Annealed, at most 49 qubits a QPU | 7.4e-6 | | | |
| Annealed to even loads | 4.5e-6 | 4.8e-7 | 2.9e-7 | 1.08e-6 |

Even loads would split a component that just fits a QPU, so both annealed cuts are generators.

## An annealer for connectivity

Refinement's annealer took the graph cut only from 512 to 501 remote gates a round, and often failed at exact loads. A kernel
that knows only connectivity reaches 487 in 0.12 s. On 39 QPUs it reaches 355, 353 and 351 pairs a round in 0.3, 0.9 and 2.4 s.
`ebits` now gives it most of the coarse rungs' work. Eight seeds averaged 18,959 pairs, and at least two were above 19,000.

- Forty blocks stayed at 355 with any work. The prototype did better only because it was allowed to empty one.
- With a fixed penalty schedule, a dense hypergraph collapsed into one block. A block's penalty now rises while it is far from its limits.

## Gate order

One state plan on 40 QPUs gave 3.5e-6 to 1.2e-5 in six orders of its layers' gates. A default plan on 48 gave only ±4%.

| Option | Outcome |
|---|---|
| Sort the compiled circuit | Not built. Plan files number gates in the input's order. |
| Sort the planning circuit, and pilot the finalists in the input's order | Chosen. Four shuffles predicted within 1.04 times, and the calibration needs no rounding any more. |
| Make a layer's moves in waves where slots are scarce | Chosen. Six orders then spanned 1.2 to 1.35 times. |

Waves remove scatter, but are no general gain. Over ten unrefined cuts on 40 and 42 QPUs they gave 0.14 to 4.9 times the
errors, and 0.9 to 1.3 times on the four even ones. The losses are on cuts with many full QPUs.

## Annealing changes without a gain

Each was tried on four configurations with six to nine runs, unless stated. Their code was not kept.

| Change | Errors |
|---|---|
| Proposals in sequence, for the cache (two configurations) | 1.0 to 1.8 times |
| Lower temperatures, quadratic cooling, half or twice the stages | 0.8 to 1.26, with opposite signs at T2 = 10 s and 60 s |
| Local gates take the choices of similar remote ones | 0.85 to 1.15 |
| Prices that rise at once and fall slowly | 0.9 to 1.08 |

Twice the work still gains 8 to 18%.

## Automatic purification

It ran its own search for 0 rounds, at the real fidelity, and lost to the fixed value whenever that search was the unluckier one:
by 1.16 to 1.35 times in three traced cases. It now takes that value's finalists and always searches 1 round, so its objective cannot be worse than theirs.

## The search

| Fault found by reading and tracing | Change | Gain by itself, on 56 small cases |
|---|---|---|
| A piloted but unrefined candidate ranked ahead of every refined one without a pilot | Rank by estimates scaled to the pilots | 0.4% |
| One cut on renamed QPUs filled several positions of a rung | Drop equal estimates | 0.3% |
| A rerun from the default's own partition won, because its guests may exceed `max_imbalance` | Some final refinements fix the placement | 1.5% |
| Estimates gave every QPU the mean number of free slots | Count each QPU's own | Not measured there. On 40 QPUs, even cuts now rank first. |

Replicas of a small circuit often ended in equal plans, so surplus work now widens a rung. That gained nothing measurable.
At reference size, the third survivor and the final rung gained little. Two survivors share their work, and the total is 12% less,
which pays for annealing the cuts. Keeping 8 slots free instead of 6 changed nothing (0.97 to 1.06 times).

**A mistake in the measurement.** Even cuts seemed to fail for a while, with 581 remote gates instead of 498. The experiment's
own cache of Mt-KaHyPar's results had returned a cut into 39 blocks, from a run without a balance limit.

## Open

Annealing does not count guests in each layer's occupancy. With state teleportation on nearly full QPUs, its last
refinements are therefore often worse than their start.

## The port

The sorted planning circuit, waves, the annealer for connectivity, even cuts and the changes of the search were ported as they were.
Its shared slot tracker and its early copies were not. The port alone made the reference plan's search 2.7 s slower, of which 0.9 s were exchanges of QPUs
that differed only in their loads. Those now compare hardware alone.

It left `graph` with `state` on 12 QPUs of 39 slots scattered by 1.74 times over twelve seeds. Traces showed why: the unrefined even cut has an estimate of
4.2e-3 and a pilot of 4.5e-4, and its refinements have estimates near 1e-4 and pilots from 2.9e-4 to 4.3e-3. Annealing trades guests, which it
overcharges, for moves whose waits it does not see, so a refinement wins only by luck.

| Change | Objective on tight QPUs with `state` | Kept |
|---|---|---|
| No extra pair for a guest | 1.02 (6 cases) | No |
| Also a stall for every move | 1.10 | No |
| Three other mixtures of those charges | 0.96 to 0.97, and 1.00 to 1.07 for the default | No |
| A move never takes a QPU's last free slot | 0.96 (12 runs) | Yes |
| Also the cuts for `max_imbalance = 0` as starts, instead of a second search | Keeps the earlier guarantee at three more pilots | Yes |
| The two best trials are both finalists, since the input's order can reverse them | Removed the one outlier of twelve | Yes |

The twelve seeds now lie within 1.3 times. The estimate still has no term for chains of waits, so such plans are consistent rather than optimal.
