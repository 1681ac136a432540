# Building the matcher's tables, and a new profile

## Problem

Every machine builds a configuration's tables before it decodes the first shot. At reference size that took 0.5 to 0.8 s, or
1.4 to 2.4 s for the deep tables of fidelities 0.95 and 0.96. The model before it takes 0.7 s, half of it in merging fault sites.
With shared timelines, decoding is also about three quarters of a shot's cost.

All figures are CPU times on a 32-vCPU EPYC (Zen 5) under a load of 30 to 60, where one run varies by 50%. Decoding times are median
ratios of 40 to 120 alternations. The graphs are four cuts of the reference circuit: Z on 46 QPUs at fidelity 0.98 (1,160 defects),
X on 52 at 0.95 (2,430), Z on 64 at 0.95 (2,490), and X on 58 at 0.96 with state teleportation (2,850).

## Tables

Dijkstra's algorithm ran once for each node, at 60 to 120 ns for each of 716 neighbours. Nearby nodes have almost the same
neighbours, so 16 of them now share one Bellman-Ford search whose labels are vectors. The estimate was a factor of 5.

| Step | Deep tables, time against Dijkstra in the same process |
|---|---|
| A FIFO queue | About 0.7 to 1.1, in separate processes |
| Sweeps over the touched nodes, and bit masks to list a lane | 0.34 to 0.73 |
| Sweeps in the order of one source's Dijkstra search | 0.53 to 0.79: no measurable gain by itself, at under two visits a node |
| Stop a lane at two thirds of the rows' capacity, since the radius overshoots | 0.39, against 0.87 without it on the same graph |
| Near rows from a separate pass in node order (kept) | 0.39 to 0.44 |

Shallow tables take 0.7 of the time. Filling near rows in the groups' order made their reaches uneven, and decoding 3% slower on a
lattice of 130,000 nodes. With the separate pass, decoding takes 0.96 to 1.01 of the time.

## Decoding

Timer samples on the third graph, with the word scan below: trees 31%, candidate lists 17%, short paths 9%, far rows 8%, blossoms 10%,
mutual neighbours 6%, near rows 11%, input and output 5%, graph searches 1%. No instruction has over 2.5%. Readout,
transposition and defect lists add 6 to 7 us to the matcher's 60 to 320.

| Change | Time at reference size | Decision |
|---|---|---|
| Scan near rows for 64 shots at once, with one AND a neighbour | 0.92 to 0.99 | Rejected: 1.15 to 1.6 on shots with few defects, and 0.93 to 1.07 on a lattice of 270,000 nodes |
| With rows of 15 entries | No further gain | Rejected |
| Tables in anonymous huge pages | 0.99 to 1.00 | Rejected: this kernel already maps the file with huge pages |
| No prefetch of the state in shots that fit the cache | 0.98 to 1.01 | Rejected |

The word scan is `experiments/matcher/word_row_scan.patch`, which applies to the commit that added it. It reads each row
once and in order, but must then write every edge to its shot's list and read it again.

Three wrong turns:

- The first profile gave the near rows half of the time. It used tables straight from `np.zeros`, whose rows straddle two cache
  lines. Nodes map them from a file, where they are aligned. They are now aligned in memory too.
- The guess for that half was that loads wait for earlier stores with unknown addresses. A microbenchmark showed no such wait.
- Two copies of the matcher in one process made the second take 2 ms more a call. That went away when their named tuples
  got different names.
