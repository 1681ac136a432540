# What a ranking may claim

## Problem

Plans, and cuts with zero errors, were ordered by expected faults. Full packing has the fewest faults and halves
the circuit distance, so it came first: at distance 11 on 6 QPUs and fidelity 0.99, rank 1 sampled 3.2e-4 and rank 4
2.0e-6.

| Cut at distance 11 | Expected faults | Predicted rate | Errors in 100,000 shots |
|---|---|---|---|
| Default | 22.1 | 1.4e-5 | 0 |
| Graph, state | 25.3 | 2.1e-5 | 0 |
| Graph, gate, no packing | 20.1 | 2.5e-5 | 1 |
| Fewest ebits | 18.7 | 1.5e-3 | 28 |
| Hypergraph, full packing | 17.1 | 1.7e-3 | 23 |

These are engine version 1. At distance 31 the two packed cuts now come last, at 2e-5 and 3e-5 against 2.5e-8.

## Decisions

- **A prediction never outranks a count.** It is 6 times too high in this table. Clamping it to the sampled upper
  bound was the first idea, but that puts a cut with no errors behind one with three. A cut without errors counts at
  its prediction or a tenth of its bound, whichever is lower, which is below one error. Counting it at zero would
  put it ahead of every estimate.
- **No fallback to expected faults.** Without a prediction, cuts with zero errors share a rank and plans have none.
- **A front for each quantity**, from the plotted heights. The one front of the ranking joined points that were not
  optimal on the plot of faults.
- **Circuits without observables** rank by impossible shots, which are also the CSV's `errors`.

## sinter adds rows with one `strong_id`

An ID of the parameters made `sinter combine` add the same 100,000 shots from two overlapping sweeps. No ID can make
sinter drop a repeat: it either adds rows or keeps both. Different metadata under one ID would make it refuse the
files, even where they only share one configuration. The ID now covers the sweep and all its shot counts, so rows
stay apart, and `qpunet merge` does the pooling.

`merge` treats runs with one seed as the same shots, even at different batch sizes. That can drop independent shots,
but needs no knowledge of how any engine version keys its streams. It pools only equal plans, since two versions plan
one configuration differently.
