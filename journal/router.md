# One router for every strategy

## Problem

Gate teleportation, packing and state teleportation all compete for the same slots, and the planner
has to respect the slot limits at every position. Published partitioners do not: they assume unlimited
communication qubits. A router per style would repeat the slot logic three times and could not mix
styles.

## What was read

- DISQCO's README and the head of its FM partitioner: a temporally extended hypergraph, refined at
  ever finer time windows, with gate groups. Taken: the windows (`refinement.md`). Its "nested
  teleportation" is known here only from the project's earlier notes, and became `PROMOTE_COPY`.
- The abstract of arXiv 2503.04968: a seam keeps the full distance only if its hook errors are laid
  out with care. That is why a pair's cost depends on its fault (`fault-paths.md`).
- pytket-dqc's README was not available. Its figures below are the ones measured before the project.

## Decision

Every strategy produces an `Assignment`: the QPU of each root at each gate, the QPU of each gate, and
which copies stay open. One router follows it and degrades where slots are short: it closes a copy
early, copies instead of moving, moves a qubit that must leave anyway, evicts, or visits and returns.
It keeps one invariant, that between gates every root is in a data slot and copies hold at most the
communication slots that no route needs. So it never backtracks, and an optimizer may be inexact about
slots. It takes 0.1 to 0.2 s on the reference circuit.

What the router adds to the optimizer's own count:

| Circuit | Model | Routed |
|---|---|---|
| Reference, 48 QPUs, `accuracy`, pairs a round | 516 to 524 | at most 1 more |
| `random_n64_d64`, 4 x 17, `ebits` | 684 to 706 | 704 to 719 |
| `phased_n96_p4`, 4 x 26, `ebits` | 198 | 198 to 202 |

## What failed

- **Evicting the qubit whose next gate is latest** (Belady's rule) let qubits drift on a ring of 64 full
  QPUs until a pair needed 30 hops and the cutoff refused it. The victim is now the one whose next QPU
  is nearest to where it would go.
- **Opening all of a round's copies at its start**, to get one wave a round, gained nothing: at d = 21 on
  22 QPUs of 70 slots, 4.79 s became 4.78 s and the wave count stayed at 3 a round. The cause was not
  traced; two copies of one root are sequential tasks. It also needs about 10 spare slots a QPU.
- **Numba compiled a callee again for each constant argument and integer width**, and could not type a
  loop over such constants. `jit.int64_kernel` widens them. The router still takes 8 s to compile,
  the most of any planner kernel.

## Not built

A gate between two copies on a third QPU, which the protocols allow; and roots that stay in a
communication slot for several gates, which would block generation.
