# Sampling and applying noise on QPU nodes

This entry describes engine versions 2 to 7. [frame-parts.md](frame-parts.md) continues it.

## Problem

Fresh pair errors moved from the link nodes to the QPU nodes, which raised the QPUs from 62-73 to
72-82 us a reference shot in a cluster. A tile had 790,000 local sites, each with its own stream and at
least 16 draws, and 1.7 million noise instructions, each a loop over about four events. Python also
ran once per tile, and a batch at distance 3 has 256 tiles.

"Xeon" is a shared Emerald Rapids machine at a load of 35 to 70 on 32 logical cores, where repeats
differ by 15%. "Zen 4" is an 8-vCPU virtual machine whose speed drifts by 30% within minutes.

## Design

- Sites with the same channel that the same QPUs read form blocks of 64, with one geometric stream.
- A one-qubit channel is factored exactly into a uniformly random Pauli with probability k / 256, drawn
  64 shots a word, and a rare remainder, drawn sparsely. A Werner pair leaves almost no remainder, and
  a biased one keeps its excess sparse.
- A flip is deferred until its row is read. Flips copy whole vectors of events to one list, so that
  one loop serves about 25 of them. The compiler reorders windows of 256 nodes to join more.
- The compiler marks the operands that are probably out of the cache, and the kernel prefetches them.

Scattering a block straight into its rows, as Stim does, was not built: the dataflow puts a site's X and
Z bits in different phases, so its rows are not alive together.

## Each change by itself

Xeon, one process, us a shot for all QPUs. With 64 QPUs at fidelity 0.95, sampling went from 24.0 to 3.6
and execution from 28.0 to about 17. The table has 52 QPUs at fidelity 0.97, where the sum is 19 to 22.
Figures are differences between medians of 7 to 30 alternating runs.

| Change | Gain | Kept |
|---|---|---|
| Bit-sliced depolarization, against sparse events in blocks | 4.6 | Yes |
| Prefetching ports and records | 3.6 | Yes |
| Prefetching cold workspace rows | 2.0 | Yes |
| Reordering windows, against the circuit's order | 1.3 (1.2 for state teleportation; none in a first series of 7) | Yes |
| Windows of 64, 128 or 1,024 nodes; a digit cost of 1 or 10 | Within the noise | No |
| Events as 8 lanes joined with the flip, against 16 lanes converted per flip (a77867f) | Within the noise, with half the instructions | Yes |
| Drawing the Bernoulli row again for Z, so that it need not outlive a phase | None: 12% fewer rows, and twice the draws | No |
| Prefetching to L2 instead of L1 | None | No |
| Prefetching the events of upcoming flips (c793402), or a tile's events at once | 1.4 and 0.6 in one series; the first did not repeat | No |
| Not copying received corrections | At most 1.6, measured by skipping the copy | Not built |
| Merging adjacent sites that flip one row | Would remove 5% of the flips | Not built |

The wrong guess was that instructions were the limit. After the first redesign, halving those of the flip
loop changed nothing. The profile is flat: flips 21%, prefetches that wait 15%, sampling 14%, random rows
11%, Bernoulli rows 9%, XOR 8%, copies of corrections 5%, the digest 4%.

## In a cluster

64 QPUs, the baseline plan at fidelity 0.95, `decoder = "none"`; `qpu_cpu_ns` in us a shot, in three
alternating runs. The Xeon runs include the nodes' first page faults.

| Version | Xeon | Zen 4 |
|---|---|---|
| 21da57e, with pair errors on the link nodes | 63, 62, 73 | 43, 38, 46 |
| cbbdd28, with pair errors on the QPU nodes | 72, 77, 82 | |
| This design, with [record blocks](readout.md#record-blocks) | 46, 43, 42 | 32, 26, 37 |

On the Xeon at distance 3, 5, 7, 9 and 11, the QPUs' medians went from 37, 124, 291, 668 and 1,339 ns
(21da57e) to 29, 61, 193, 373 and 806 ns.

## Roofline

A tile needs about 49 million cycles with AVX-512: 7 for row stores, 19 for random rows, 11 for flips and
11 for sampling. That is 4 us a shot on a whole core at 3 GHz, and about 8 on one of two threads. A shot
also moves about 116 KB: 7.9 KB of corrections eight times, 6.6 KB of records four times, up to 12 KB of
rows that outlive a phase twice, and the program. That is 12 us at 10 GB/s. The floor is thus 12 to 20 us,
depending on how well the two overlap.

The goal of 20 us in a cluster is missed. On Zen 4, 6 to 9 us are system time. On the Xeon, Python takes
14 us averaged over a gate plan and a state plan; the latter has 75 phases a QPU and 6.5 times the
messages. Corrections are two uniformly random bits a pair, so their bytes cannot shrink.

## Against the targets

At 4dec52c on Zen 4, in three runs. AVX2 is the same processor with `NUMBA_CPU_NAME=znver3` and
`NUMBA_CPU_FEATURES=+avx2,+fma,+bmi,+bmi2,+popcnt,-avx512f`.

| Target | Measured | Met |
|---|---|---|
| Links and QPUs within 60 us | 116, 101, 101, of which links 79, 67, 68 | No |
| All nodes without decoding within Stim's time, AVX-512 | 122, 107, 106 us against 184, 136, 120 | Yes |
| The same with AVX2 | 119, 124, 113 us against 129, 156, 136 | Yes |
| Distance 3 at least 2 times sinter (extrapolated from 5 s) | 6.8, 7.3, 7.1 | Yes |
| Ten times the circuit within 15 times a shot (Xeon, ac80f73, one run of 262,144 shots) | 17.5: links 16.8, QPUs 18.7, decoders 17.5 | No |

The large circuit has 12.9 times the pairs, and ran at a load of 150 or more against about 25. In a shorter
run its QPU kernels took 11 times the reference's. The QPUs' excess is Python and system time, because
1,000 QPUs and batches of half the size make 31 times the tasks a shot.
