# Correlated matching at distance 31

## Problem

On the reference circuit at fidelity 0.94, PyMatching's correlated matching made over 20 times fewer errors than `matching`, but took 50 ms a shot, and its
estimate was refused after 18 minutes. All times below are from a heavily loaded AMD EPYC with AVX2. [The manual](manual-figures.md#correlated-matching) has the final figures.

## Design

A prototype compared the first pass. At distance 21, two exact matchings made 248 errors in 270 us, and belief propagation before one matching 237 in 185 us, against
PyMatching's 353. A greedy first pass, and keeping only strong correlations, lost accuracy. A shot lowers 2,800 to 7,200 edges, so tables of distances cannot help.

- **Weights for 64 shots at once.** The prototype listed each shot's likely edges, and looked up their implied edges in a 12 MB table. Here the minimum over an
  edge's conditions is taken in the lanes, at two operations a pair, and only the results are listed. Writing every weight of every shot would take 416 KB a shot, so I did not build it.
- **One formula.** An edge costs its weight under the condition, plus the condition's own posterior weight. Clamping the belief at the lane's prior replaces the prototype's
  floor for each pair, and stays right where a herald has lowered that prior.
- **Shared blossoms.** The auction and the trees ask their source of candidates three things, which `kernels/generic.py` resolves at compile time.
- **No weight is 0**, so an erased cluster needs no contraction.

## Speed

A sweep has 285,510 arcs and 26 vector operations an arc: about 12 us a shot at three a cycle. It takes 18 us. The weights take 20 us, listing them 22 to 43 us, and matching the rest.

| Tried | Result |
|---|---|
| Order a step's edges by their number of conditions | No gain. I had blamed that loop, but the time was in appending the changes. |
| Compute 64 edges, then expand their lanes in groups of four, then append with prefetching | 130 to 115 us at fidelity 0.99, and 154 to 137 us at 0.95, before the matching. Kept. |
| Three sweeps | 1 to 10% faster, and up to 7% more errors. |
| Ignore changes of up to 1 nat instead of 0.5 | At most 6% faster, and 2 to 8% more errors. |
| A confidence of 0.4 instead of 0.6 | 4 to 12% more errors. |
| A miss rate of 0.15 or 0.6 instead of 0.3 | Within sampling error. |

## The error floor

The first version failed 61 of 50,000 nearby pairs of faults at distance 5 and noise 1e-6, PyMatching's 127, and `matching` none. One edge of the other basis lowers two
consecutive edges of a logical path, although only one can share its fault. The lowered weights do not grow as the noise falls, so the code loses distance.

| Least weight of a lowered edge of weight w | Failed pairs in 100,000 at 2e-4, 1e-6 | Failed triples at 2e-4 | Errors at distance 11 |
|---|---|---|---|
| No bound | 74, 121 | 1,486 | 1,192 |
| 0.45 w | 63, 102 | 1,677 | 1,349 |
| 0.75 w - 2 nats | 56, 27 | 1,751 | 1,222 |
| w - 4 nats | 61, 0 | 1,776 | 1,214 |

I expected any fixed share of w to work. It must exceed a half, which costs accuracy at ordinary noise. A bound of 5 nats costs 0.3% at distance 11, and leaves the exponent of plain
matching as the noise goes to 0. It does nothing at 2e-4, so short codes also use the search of `bp-ensemble` for shots with few faults. Both together fail no such pair at either
noise, and half as many triples as `matching`. A long memory of distance 5 has too many faults for that search, and keeps a few failing pairs. Rescoring the matching with
exclusive conditions would remove them, but needs every path's edges.

## Heralds

On nine small circuits with erasure, it made 0.73 to 1.10 times the errors of `bp-ensemble`. At distances 11 and 21 near the threshold, it made 0.8 and 0.7 times as many in a 25th of the time.
So `auto` picks it for heralds at every size.

## Estimates

The first pilot at distance 15 took 179 s, against 0.8 s with `matching`, and a run 45 s. A Y error in a corner flips one detector of each basis, and so joined their graphs. Every other
Y error then counted as a hyperedge, planted paths bounded no wait, and the search for late pairs followed all of them. With the bases kept apart, the pilot takes 2 s and a run 4 s.

At distance 31, 115 s of the pilot's 135 s decode each of a million single faults, since propagation costs the same for an empty shot. Late strata now reuse those results.

The advertised cost, 100 s a run times the squared decades of the rate times the decoder's seconds to the power 0.6, is fitted to six estimates from distance 7 to 31.
It is under a third of the extrapolated cost at 3e-13, where a run's relative variance was 2.3 instead of the planned 1. [Better moves](estimator-cost.md#whole-shots) have since cut that cost to a third. It missed a color code under `bp-ensemble` by 4 times, so hypergraph decoders get no figure.

## Advertised decoding time

Laws in a model's entries, nodes and defects put only 60 to 88% of the hypergraph decoders' times within a factor of 2, even on the circuits of the fit. `plan` therefore
times them. Batch sizes still follow the laws, because they select the shots. The matchers' laws got a term for the density of defects and one for each node.
On new circuits (the first of `decoder_cost --seed 1`), 97 of 102 times of at least 2 us were within a factor of 2 of what `plan` shows. The others were 0.47 times it for `pymatching`
at worst, 0.34 for `tesseract` and 2.5 for `relay-bp`.
