# An auction and explicit vectors in the matcher

The work is from commit 07e0bb3, which 0.4 left out. All sections but [the last](#the-port-to-05) were measured then, and their intermediate
commits were not kept.

## Problem

With shared timelines, exact matching took 138 of the reference sweep's 190 us a shot. Timer samples at 70e37eb:

| Graph (defects) | Candidate lists | Mutual pairs, input, output | Short paths | Trees and blossoms | Far rows |
|---|--:|--:|--:|--:|--:|
| P: X, 52 QPUs, fidelity 0.95 (2,550) | 30% | 12% | 7% | 39% | 8% |
| Q: X, 40 QPUs, 0.97 (1,720) | 39% | 19% | 8% | 24% | 4% |
| X, 46 QPUs, 0.99, state teleportation (1,330) | 47% | 25% | 8% | 16% | 2% |

All figures are CPU times on a shared 32-vCPU Ice Lake Xeon under a load of 40 to 100, where absolute times vary by 1.7x.
Versions therefore alternated in one process, 47 to 96 times over 64 shots. Differences under 2% are noise. Graph R is Z on 46 QPUs at 0.96.

## Result

Ten cuts of the reference sweep that no tuning used, two at each fidelity. 32 processes decoded different graphs at the same time,
from mapped files. Three alternations of 70e37eb and the final version gave **1.58, 1.60 and 1.57 times the speed**: 163 against 103 us a shot.
Single graphs gained 1.55 to 1.63. One process on a half-busy machine gained 1.40 to 1.54, and 1.49 in total, at an intermediate commit.

| Other graph (defects a shot) | Time against 70e37eb |
|---|--:|
| Distance 101, 280,500 nodes (18,600) | 0.75 |
| Distance 15 near threshold (210) | 0.70 |
| Distance 11 (53) | 0.74 |
| Distance 25 (138), and at a tenth of the noise (14) | 0.74, 0.90 |
| Distance 7 (2.8) | 0.84 |
| P and Q, compiled for AVX2 alone | 0.77, 0.82 |
| The estimator's incremental matcher, four graphs | 0.96 to 1.04 |

The weights equal PyMatching's on the 1,086,144 shots of `python -m benchmarks.decoding.decoder exactness --plans baseline`,
on 20,480 shots of the ten cuts and on 64 at distance 101. Ties can resolve differently than before.
A cold compilation took 22 s instead of 18.

## Steps

Time against 70e37eb. Each row includes those above it. Changes within a row were not timed apart.

| Change | P | Q | R |
|---|--:|--:|--:|
| Vector scans of rows and lists; radii in a dense array; no clearing of the node table between shots | 0.87 | 0.90 | 0.82 |
| An auction instead of short paths | 0.84 | 0.85 | 0.80 |
| Near rows of lower nodes only; lists built in blocks; vectors for mutual pairs and results; boundary paths in the rows | 0.80 | 0.77 | 0.75 |
| Bidders load far rows in a batch after each round | 0.75 | 0.73 | 0.73 |
| Trees start with 32 members and one level; parent edges in the region's record | 0.73 | 0.71 | 0.68 |
| The event queue's top four levels unrolled | 0.71 | 0.71 | 0.66 |
| Prefetching the lists of later bidders and vertices; near rows of 12 entries, not 15 | 0.68 | 0.70 | 0.66 |
| Far rows omit exactly the near rows' pairs; no tie rule in the auction | 0.66 | 0.67 | 0.63 |

### The auction

A tree costs about 100 ns an event, in labels, the queue and mispredicted branches. A bid, as in Jonker and Volgenant's
augmenting row reduction, costs 35 ns. Counts for a shot of P:

| Start | Bids | Trees | Events | Tree scans |
|---|--:|--:|--:|--:|
| Mutual pairs alone | 0 | 502 | 1,398 | 2,185 |
| Short paths | 573 | 201 | 927 | 1,536 |
| Four rounds, with negative radii allowed | 1,104 | 141 | 750 | 1,247 |
| Two rounds | 803 | 160 | 754 | 1,251 |
| Four rounds | 1,051 | 124 | 659 | 1,095 |
| Eight rounds | 1,398 | 112 | 622 | 1,033 |

Three to five rounds take the same time, and so do smaller price steps. The remaining trees are mostly odd cycles.
They are now too sparse to repay the blocks and prefetching of large shots ([matcher-tuning.md](matcher-tuning.md)):
removing those, and prefetching the node table instead, took distance 101 from 0.98 to 0.88. Prefetching the list that the scan writes gave 0.75.

## Rejected

| Design | Time against the version without it |
|---|---|
| All bids of a block computed before any is applied, so that latencies overlap | 1.01 to 1.03: half as many instructions again |
| The event queue's minimum as a vector reduction | 1.00 to 1.04: the load waits for scalar stores |
| LLVM's own lane compression without AVX-512 | 1.4 to 1.6 against a table of permutations |
| Near rows of 8 or 10 entries | 0.99 to 1.10 |
| Tables in anonymous huge pages | 1.00 to 1.03 |
| All far rows of a node in one page | 1.01 to 1.05 |
| The first far rows beside the near row | 1.03 to 1.04 |
| Non-temporal prefetch of near rows | 1.13 to 1.19 |
| Prefetching far rows for all roots, for all members or a level ahead; prefetching an event's mate | 0.97 to 1.03 |
| Listing a syndrome's defects by lane compression | 1.16 of that step |

Not built, with the estimates that decided it:

- **One shot in each lane.** Finding mutual pairs costs about 5 cycles a defect that way. But half of P's vertices are scanned later,
  and would need full rows on demand, at twice the cost and with a cache miss each.
- **Stopping once a bound proves the logical class.** The bound needs a complete matching, so only the last trees could be skipped.
  Its shortest-path search over all defects would cost more than they do.

## Wrong guesses

- Vector scans were expected to halve the trees' time, and gained nothing there by themselves. A gather instruction takes 26 to 31
  cycles on this processor, so lanes are loaded one by one, at three micro-operations each. With both hardware threads of a core
  busy, time follows the number of micro-operations.
- Reading boundary paths on demand from an array of 105 KB looked free. Its misses took over 3% of the time.
- Keeping the input and output loops out of line lets LLVM vectorise them. The calls made shots of three defects 1.04 to 1.07
  times as slow as before, so they are inlined.

P now spends 28% in trees and blossoms, 23% on candidate lists, about 20% in the auction and 17% on far rows. More than half of the last
is waiting for about 80 cache misses that no prefetch hid.

## Tables and readout

Near rows no longer depend on each other, so fixed parts of the nodes are filled in threads, with the same result for any number of them.
Eight threads build deep tables in 0.24 s instead of 0.87, and shallow ones in 0.13 s instead of 0.33.

Searching from 32 sources in 16-bit lanes, instead of 16, was expected to gain 1.6x. Against 70e37eb one thread takes 0.89 and 0.98 of the time,
because 38% of the groups get fewer than eight sources. Taking sources from farther away, or by lowest index, gave 0.91 to 1.16.

Readout wrote one word to each of 512 shots, and so fetched every line of the syndromes eight times. Writing whole lines took that step from 6.2 to 3.9 us a shot.

## The port to 0.5

The matcher had one fix after 70e37eb, the [contraction of edges of weight 0](bugs/decoders/matching-zero-weights.md), which is kept. The tables become
version 2. Every start builds them from the decoder model, whose format is unchanged.

The machine was an AMD EPYC with AVX2 only, **busy** with a load of 33 to 38 on 32 vCPUs. Release 0.4.0 planned three cuts and sampled 16,384 shots of each.
Both versions loaded its decoder models and tallied the same records, alternating three times on one core. CPU us a shot, in the order of the runs:

| Cut (defects) | Matcher and defect lists, 0.4.0 | Port | Readout, 0.4.0 | Port | Gain of the sum |
|---|---|---|---|---|---|
| Z, 44 QPUs, fidelity 0.99 (829) | 28.4, 29.2, 28.5 | 26.6, 25.8, 29.9 | 2.0, 2.3, 2.1 | 2.8, 2.7, 3.2 | 1.04, 1.11, 0.92 |
| X, 40 QPUs, 0.97 (1,772) | 98.5, 100.2, 115.3 | 79.5, 76.6, 105.5 | 2.3, 2.3, 2.7 | 2.8, 2.4, 4.4 | 1.22, 1.30, 1.07 |
| X, 52 QPUs, 0.95 (2,497) | 223.8, 221.5, 218.1 | 171.8, 166.5, 182.8 | 2.3, 2.2, 2.3 | 2.9, 2.8, 3.4 | 1.29, 1.32, 1.18 |

Alternating on 16 blocks of 1,024 other shots, which follows the load more closely, `Matcher.decode` alone gained 1.20 (1.17 to 1.22), 1.26 (1.17 to 1.50) and
1.31 (1.15 to 1.52). Deep tables took 0.86 to 0.93 s instead of 1.42 to 1.46. On eight lattices far above threshold and four small circuits,
the best of three runs took 0.33 to 1.01 of the time, and the same number of shots went to PyMatching.

**Readout is slower on this processor**, by about 0.5 us a shot. It stays, because it gained 2.3 us on the Xeon. The tile's stride of 4,096 bytes looked like a conflict
in the L1 cache, which was a wrong guess. Time of `scan_parities` against 0.4.0, in three runs of 80 alternations:

| Variant | Time |
|---|---|
| As ported | 1.04 to 1.08 |
| A cache line of padding between the tile's squares | 1.05 to 1.07 |
| Reading each line of the tile once, by exchanging two loops | 1.06 to 1.11 |
| Both | 1.10 to 1.14 |
| Unsigned indices | 1.00 to 1.05; not taken, for 0.1 us |

The weights equal PyMatching's on 49,152 shots of the three cuts, and on 5,100,000 shots of 30,000 new graphs from `create_random_problem` with up to 500 nodes.
Code for AVX2 and for a generic processor gave identical tables, predictions and tallies on the three cuts, and identical tables and predictions on 1,500 random graphs.
The port has not run on a processor with AVX-512.
