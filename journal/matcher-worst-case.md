# The matcher's worst case

## Problem

The matcher must not become asymptotically slower than PyMatching at high noise. A stress run over
lattices, tori, expanders and uniformly random syndromes found one such case at once. On a 256 x 256
torus at p = 0.3 (32,000 defects) it took 430 us a defect, 11 times PyMatching's time.

## Deeply nested blossoms

The first guess was the searches of a giant blossom's vertices. The profile said otherwise: 86% of the
time was spent writing the top-level region into every vertex, once for each of thousands of nesting
levels, and most of the rest in relabelling inner children that stayed inner.

Each top-level region is now identified by a *leader* vertex, which a new blossom takes from its
largest child. Forming or dissolving a blossom touches only the smaller children, and an expansion
skips children whose rate does not change. The same family went from 0.09 to 0.19 times PyMatching's
speed to 7.5 times and more. Main-job graphs did not change.

## Quadratic searches

Each vertex searches to twice its own radius. Two inputs still make that quadratic:

- Many defects joined by edges of weight 0 or nearly 0 (p near 1/2), far from a boundary. They form
  one blossom, and each of its vertices searches the same ball.
- Distant defects in an expander, where twice the radius is the whole graph.

| Option | Outcome |
|---|---|
| Stop searches at other defects | Not built. It is exact if inner radii stop at 0, which needs an event for every inner vertex on the hot path. |
| One search for a whole blossom | Not built. Its result is void after an expansion, so each child would need a new one. |
| Contract edges of weight 0 | [Built later](bugs/decoders/matching-zero-weights.md). It does nothing for weight 1. |
| No limit | 0.73x PyMatching on 400-round columns at p = 0.48 and 0.10x on the expander, with unbounded memory. |
| **Budgets, then PyMatching for that shot** | Built. Time is at most linear in nodes and defects plus PyMatching's, for searches and candidates, and memory is bounded. |

PyMatching gets the same integer weights, so the weight is the same. The budgets depend on the shot and
the graph alone, so results stay deterministic. They also replace code to regrow the candidate pool
and to widen distances. Tree operations have no budget; after the leader change no input was found on
which they lose to PyMatching.

The first budgets (64 searched nodes and 128 candidates a defect) were too small, because PyMatching
has bad cases of its own. It was 95 to 190 times slower than the matcher on a 30 x 30 x 30 torus at
p = 0.1. On an expander of 20,000 nodes at p = 0.2 it had not finished after minutes, where the matcher
took 5 us a defect. The budgets are now 2,048 searched nodes and 256 candidates a defect, plus
constants. The cost is more wasted work on the shots that do fall back.

For the same reason the exactness benchmark keeps its random graphs to 500 nodes: with 2,000 nodes and
many ties, PyMatching took over half a second a shot. The tests include 60 graphs of up to 1,500 nodes.

## Still slower

Columns of 54 nodes at p = 0.48 stay within the budgets and run at about 0.7 times PyMatching's speed.
Random syndromes on an expander ran at 0.1 to 0.3 times. Neither occurs below threshold.
