# The matcher's algorithm

## Problem

Decoding was over 95% of a reference configuration. PyMatching takes 1.4 to 5 us a defect on the
pruned distance-31 graphs, which have 900 to 3,400 defects a shot on 26,400 nodes. It floods the
detector graph: every node that a region covers costs a scan of 12 edges, an event in a global queue
and several cache misses.

All figures come from a shared 32-vCPU EPYC under other load. Absolute times varied by 2x between
minutes, so variants ran alternately on one core and the tables give median ratios. The graphs are
main-job configurations: A (X, 40 QPUs, baseline plan; 1,300 defects), B (X, 52 QPUs, default plan;
1,700), C (X, 64 QPUs, state teleportation; 3,400, error rate 4%). D is Stim's circuit with added
seam noise and dephasing, above threshold (5,000).

## Options

| Design | Outcome |
|---|---|
| Flooding, rewritten in Numba | Not built. PyMatching needs 0.4 to 0.8 us a defect even when its graph fits in cache, so better layout alone would give 4x. |
| Dense distance table over a time window | Not built. Three rounds either way are 75 MB, and 290 look-ups a defect. |
| Remove mutual nearest pairs, give the rest to PyMatching | Not built: it is not exact. On graph D, trees pass through matched pairs about 4,000 times a shot. |
| One table for all rounds | Impossible: pilot means make the weights differ between rounds. |
| **Blossom algorithm on an explicit graph of defects, from sorted neighbour tables** | Built. The first version (commit 1687d36) was 6 to 11x PyMatching. |

Truncated lists usually mean verifying the duals afterwards and repairing. Here a vertex may not grow
beyond half its *reach*, the distance up to which its neighbours are known. Arriving there is an
ordinary event that loads more neighbours. An unknown pair is farther apart than both reaches, so
the two radii cannot overlap, and nothing is left to verify.

A pair needs to be in only one near row. Filling rows in node order, and leaving out lower nodes
whose own reach covers the pair, makes 14 entries cover about 28 neighbours.

## What each part gains

Time relative to commit d24e65e when one part is removed:

| Removed | A | B | C | D |
|---|---|---|---|---|
| Suspended trees (one pass, each tree grown to its end) | 1.31 | 1.81 | 2.07 | 1.93 |
| Prefetching near rows 24 defects ahead | 2.26 | 1.64 | 1.29 | 1.35 |
| Matching mutual nearest neighbours first | 1.47 | 1.25 | 1.11 | 1.07 |
| Everything since the first version | 2.25 | 3.08 | 3.39 | 2.74 |

The last row also contains changes that were made together and not timed apart: 64-byte rows of
16-bit entries (from 256 bytes), 64-byte regions (from 128), a tournament tree for the binary heap of
events, and a bucket queue in Dijkstra's algorithm.

### Suspension

The first guess was that finishing each tree in time order keeps work local. It does, but a lone tree
covers the whole distance to its partner, and twice the radius is eight times the ball. Counts per
shot in the first version, on a stand-in with 2,750 defects and on D:

| Schedule | Reach extensions | Nodes searched | D: vertex scans | D: blossom expansions |
|---|---|---|---|---|
| One pass | 268 | 2,234 | 22,653 | 503 |
| Suspend before a graph search | 236 | 333 | 22,169 | 486 |
| Suspend at 0, 64, 128 and 256 neighbours | 86 | 297 | 13,862 | 165 |
| Suspend at 32, then 128 members | 187 | 299 | 14,025 | 155 |

The passes now limit both. Their exact limits hardly matter: sensible schedules of three to eight
passes were within 7% on the main-job graphs. Growing all trees at once was not built: every
finished tree would have to wake its neighbours, and events would leave the L1 cache.

### Observables

A path carries the parities of three observables and one bit for "any other". Only matched paths with
that bit are walked, so tables do not grow with the number of observables.

## Weight resolution

`experiments/matcher/weight_resolution.py`: distance 15, state teleportation, F = 0.95, the same
200,000 shots. The weight is `scale * ln((1 - p) / p)`, rounded.

| Scale | 256 | 64 | 16 | 8 | 4 | 2 | 1 |
|---|---|---|---|---|---|---|---|
| Errors | 3,420 | 3,423 | 3,423 | 3,428 | 3,441 | 3,665 | 3,796 |
| Standard error of the difference | | 6 | 11 | 15 | 22 | 34 | 39 |

Scale 16 costs 0.1 +- 0.3% and keeps every tabulated distance well within 12 bits.
